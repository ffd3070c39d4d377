// The key under which controllers encrypt every secret that they store.
#pragma once

#include <atomic>
#include <string>
#include <string_view>

#include "shared/common/error.h"
#include "shared/common/random.h"
#include "shared/common/secret.h"

namespace ipsecgw {

// During a rotation it has several versions. The current one encrypts, and every one decrypts.
class MasterKey {
 public:
  static constexpr std::size_t key_size = 32;

  // versions holds one or more keys of key_size bytes, oldest first. The last becomes current.
  explicit MasterKey(SecretBytes versions);
  MasterKey(const MasterKey& other);
  MasterKey& operator=(const MasterKey&) = delete;

  [[nodiscard]] std::size_t get_version_count() const { return version_count_; }
  [[nodiscard]] ByteSpan get_version(std::size_t index) const;
  // Thread-safe.
  void select_version(std::size_t index) { current_index_ = index; }
  // key then decrypts, and has no other use. Not thread-safe.
  void add_retired_key(ByteSpan key);

  // Returns a version byte, a random 24-byte salt, and the AES-256-GCM ciphertext and tag. Each
  // secret has its own key, derived from the salt and context, so there is no limit on their
  // number. context names the secret's record, so that a ciphertext copied to another does not
  // decrypt.
  [[nodiscard]] std::string encrypt_secret(std::string_view context, ByteSpan plaintext,
                                           RandomSource& random) const;
  [[nodiscard]] Expected<SecretBytes> decrypt_secret(std::string_view context,
                                                     std::string_view encrypted) const;

  // Returns key_size bytes that depend only on the current version and purpose, so a rotation
  // changes them.
  [[nodiscard]] SecretBytes derive_key(std::string_view purpose) const;
  // Returns what derive_key() would under each version.
  [[nodiscard]] std::vector<SecretBytes> derive_keys(std::string_view purpose) const;

 private:
  SecretBytes keys_;  // The versions, and then the retired keys.
  std::size_t version_count_;
  std::atomic<std::size_t> current_index_;
};

}  // namespace ipsecgw
