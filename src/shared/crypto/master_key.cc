#include "shared/crypto/master_key.h"

#include <algorithm>
#include <array>

#include "shared/crypto/cipher.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {
namespace {

using crypto::gcm_tag_size;

constexpr std::uint8_t format_version = 1;
constexpr std::size_t salt_size = 24;
constexpr std::size_t header_size = 1 + salt_size;

// Each derived key encrypts one secret, so the nonce may be constant.
constexpr std::array<std::uint8_t, crypto::gcm_nonce_size> zero_nonce{};

// The labels differ in their first byte, so no purpose yields the key of a secret.
constexpr std::string_view secret_label = "secret";
constexpr std::string_view purpose_label = "purpose";

SecretBytes derive_secret_key(ByteSpan master_key, ByteSpan header, std::string_view context) {
  return crypto::compute_hmac(crypto::HashAlgorithm::sha256, master_key,
                              {as_byte_span(secret_label), header, as_byte_span(context)});
}

SecretBytes derive_purpose_key(ByteSpan master_key, std::string_view purpose) {
  return crypto::compute_hmac(crypto::HashAlgorithm::sha256, master_key,
                              {as_byte_span(purpose_label), as_byte_span(purpose)});
}

}  // namespace

MasterKey::MasterKey(SecretBytes versions)
    : keys_(std::move(versions)),
      version_count_(keys_.size() / key_size),
      current_index_(version_count_ - 1) {
  IPSECGW_CHECK(version_count_ > 0 && keys_.size() % key_size == 0,
                "versions has {} bytes, expected a positive multiple of {}", keys_.size(),
                key_size);
}

MasterKey::MasterKey(const MasterKey& other)
    : keys_(other.keys_),
      version_count_(other.version_count_),
      current_index_(other.current_index_.load()) {}

ByteSpan MasterKey::get_version(std::size_t index) const {
  return ByteSpan(keys_).subspan(index * key_size, key_size);
}

void MasterKey::add_retired_key(ByteSpan key) {
  IPSECGW_CHECK(key.size() == key_size, "key has {} bytes, expected {}", key.size(), key_size);
  keys_.insert(keys_.end(), key.begin(), key.end());
}

std::string MasterKey::encrypt_secret(std::string_view context, ByteSpan plaintext,
                                      RandomSource& random) const {
  Bytes encrypted(header_size + plaintext.size() + gcm_tag_size);
  const MutableByteSpan output(encrypted);
  const MutableByteSpan text = output.subspan(header_size, plaintext.size());
  output[0] = format_version;
  random.fill_bytes(output.subspan(1, salt_size));
  std::copy(plaintext.begin(), plaintext.end(), text.begin());
  crypto::encrypt_aes_gcm(
      derive_secret_key(get_version(current_index_), output.first(header_size), context),
      zero_nonce, {}, text, output.last<gcm_tag_size>());
  return copy_to_string(encrypted);
}

Expected<SecretBytes> MasterKey::decrypt_secret(std::string_view context,
                                                std::string_view encrypted) const {
  const ByteSpan input = as_byte_span(encrypted);
  constexpr std::size_t overhead = header_size + gcm_tag_size;
  if (input.size() < overhead) {
    return make_error(ErrorCode::invalid_argument,
                      "encrypted secret has {} bytes, expected at least {}", input.size(),
                      overhead);
  }
  if (input[0] != format_version) {
    return make_error(ErrorCode::invalid_argument, "encrypted secret has version {}, expected {}",
                      input[0], format_version);
  }
  const std::size_t key_count = keys_.size() / key_size;
  const std::size_t first_index = current_index_;
  for (std::size_t offset = 0; offset < key_count; ++offset) {
    const ByteSpan key = get_version((first_index + offset) % key_count);
    SecretBytes text = copy_to_secret(input.subspan(header_size, input.size() - overhead));
    if (crypto::decrypt_aes_gcm(derive_secret_key(key, input.first(header_size), context),
                                zero_nonce, {}, text, input.last<gcm_tag_size>())) {
      return text;
    }
  }
  return make_error(ErrorCode::unauthenticated,
                    "encrypted secret is corrupt, or belongs to another master key or context");
}

SecretBytes MasterKey::derive_key(std::string_view purpose) const {
  return derive_purpose_key(get_version(current_index_), purpose);
}

std::vector<SecretBytes> MasterKey::derive_keys(std::string_view purpose) const {
  std::vector<SecretBytes> keys(version_count_);
  for (std::size_t index = 0; index < version_count_; ++index) {
    keys[index] = derive_purpose_key(get_version(index), purpose);
  }
  return keys;
}

}  // namespace ipsecgw
