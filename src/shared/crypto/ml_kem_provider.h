// The only functions that may come from another OpenSSL than the system's. Use ml_kem.h instead.
#pragma once

#include <stdbool.h>  // NOLINT(modernize-deprecated-headers): this header is C.
#include <stddef.h>   // NOLINT(modernize-deprecated-headers)

#ifdef __cplusplus
extern "C" {
#endif

enum { ml_kem_seed_size = 64, ml_kem_entropy_size = 32, ml_kem_secret_size = 32 };

// If it is false, each function below fails.
extern const bool ipsecgw_has_ml_kem;

// Each returns false on failure. algorithm is OpenSSL's name of the parameter set.
bool ipsecgw_derive_ml_kem_key(const char* algorithm, const unsigned char* seed,
                               unsigned char* public_key, size_t public_key_size);
bool ipsecgw_encapsulate_ml_kem(const char* algorithm, const unsigned char* public_key,
                                size_t public_key_size, const unsigned char* entropy,
                                unsigned char* ciphertext, size_t ciphertext_size,
                                unsigned char* secret);
bool ipsecgw_decapsulate_ml_kem(const char* algorithm, const unsigned char* seed,
                                const unsigned char* ciphertext, size_t ciphertext_size,
                                unsigned char* secret);

#ifdef __cplusplus
}
#endif
