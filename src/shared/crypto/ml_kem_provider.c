// It compiles with every OpenSSL 3. One before 3.5 finds no algorithm of these names.
#include "ml_kem_provider.h"

#include <openssl/err.h>
#include <openssl/evp.h>

const bool ipsecgw_has_ml_kem = OPENSSL_VERSION_PREREQ(3, 5);

// Returns null if value is not a valid key.
static EVP_PKEY* import_key(const char* algorithm, int selection, const char* parameter_name,
                            const unsigned char* value, size_t value_size) {
  OSSL_PARAM parameters[] = {OSSL_PARAM_octet_string(parameter_name, (void*)value, value_size),
                             OSSL_PARAM_END};
  EVP_PKEY* key = NULL;
  EVP_PKEY_CTX* context = EVP_PKEY_CTX_new_from_name(NULL, algorithm, NULL);
  if (context == NULL || EVP_PKEY_fromdata_init(context) != 1 ||
      EVP_PKEY_fromdata(context, &key, selection, parameters) != 1) {
    ERR_clear_error();
  }
  EVP_PKEY_CTX_free(context);
  return key;
}

// Takes ownership of key, which may be null.
static EVP_PKEY_CTX* create_context(EVP_PKEY* key) {
  EVP_PKEY_CTX* context = key == NULL ? NULL : EVP_PKEY_CTX_new_from_pkey(NULL, key, NULL);
  EVP_PKEY_free(key);
  return context;
}

bool ipsecgw_derive_ml_kem_key(const char* algorithm, const unsigned char* seed,
                               unsigned char* public_key, size_t public_key_size) {
  EVP_PKEY* key = import_key(algorithm, EVP_PKEY_KEYPAIR, "seed", seed, ml_kem_seed_size);
  const bool has_succeeded =
      key != NULL && EVP_PKEY_get_raw_public_key(key, public_key, &public_key_size) == 1;
  EVP_PKEY_free(key);
  return has_succeeded;
}

bool ipsecgw_encapsulate_ml_kem(const char* algorithm, const unsigned char* public_key,
                                size_t public_key_size, const unsigned char* entropy,
                                unsigned char* ciphertext, size_t ciphertext_size,
                                unsigned char* secret) {
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_octet_string("ikme", (void*)entropy, ml_kem_entropy_size), OSSL_PARAM_END};
  size_t secret_size = ml_kem_secret_size;
  EVP_PKEY_CTX* context = create_context(
      import_key(algorithm, EVP_PKEY_PUBLIC_KEY, "pub", public_key, public_key_size));
  const bool has_succeeded =
      context != NULL && EVP_PKEY_encapsulate_init(context, parameters) == 1 &&
      EVP_PKEY_encapsulate(context, ciphertext, &ciphertext_size, secret, &secret_size) == 1;
  EVP_PKEY_CTX_free(context);
  return has_succeeded;
}

bool ipsecgw_decapsulate_ml_kem(const char* algorithm, const unsigned char* seed,
                                const unsigned char* ciphertext, size_t ciphertext_size,
                                unsigned char* secret) {
  size_t secret_size = ml_kem_secret_size;
  EVP_PKEY_CTX* context =
      create_context(import_key(algorithm, EVP_PKEY_KEYPAIR, "seed", seed, ml_kem_seed_size));
  const bool has_succeeded =
      context != NULL && EVP_PKEY_decapsulate_init(context, NULL) == 1 &&
      EVP_PKEY_decapsulate(context, secret, &secret_size, ciphertext, ciphertext_size) == 1;
  EVP_PKEY_CTX_free(context);
  return has_succeeded;
}
