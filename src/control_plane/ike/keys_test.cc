#include "control_plane/ike/keys.h"

#include <gtest/gtest.h>

#include "control_plane/ike/encoding/wire.h"
#include "shared/common/testing/hex.h"

namespace ipsecgw::ike {
namespace {

// NIST CAVP, SP 800-135 IKEv2 KDF: SHA-256, 1,024-bit g^ir, COUNT = 0.
TEST(KeysTest, MatchesTheNistVector) {
  const Nonces nonces{decode_hex("ed80dc79912c32a9"), decode_hex("35fb6d1a3feac078")};
  const Bytes shared_secret = decode_hex(
      "42968e5d0ccc3cfc5a3e4bc1bba370cea1fae0d54c49ccba34b2bee804beeb2e9e8c57a4e01bd45102cf2433aacc"
      "6cfec06792f363e5170e6aa6650274e906648e449d27a8f00b5b44261982c9835c748a751ec5138eaacc5e025661"
      "339538a61bf418e454699e19c32db8d9ce5dd86b220f1e89afc5872e68be36cb1a0c8866");
  const Bytes pfs_secret = decode_hex(
      "a0747f546ca1460016828843c9a5bfaff64f1beb0eaf2a7999a55790851546b93e79600e9c1fd263f10e0a6b0b3e"
      "fe0cada3e57e2352779156392d2372fe834e874d0aaecff5d1ba0dfb02b1b7848275e5f6951a57fda99d365acf3a"
      "8909139ad8714995ffc7aedd5764d36c1a6936afacfbee7ab74a44695019ee544c9b525f");
  IkeSaKeys keys{Role::initiator,
                 0x47c1858efc932ea4,
                 0x606fd05609624002,
                 {Cipher::aes_128_cbc, Prf::hmac_sha256, Integrity::hmac_sha256}};
  keys.derive_material(shared_secret, nonces, nullptr);
  const ChildKeys child =
      derive_child_keys(keys, Role::initiator, {Cipher::aes_128_gcm}, {}, nonces);
  const ChildKeys pfs_child =
      derive_child_keys(keys, Role::responder, {Cipher::aes_128_gcm}, pfs_secret, nonces);

  const std::vector<std::pair<ByteSpan, std::string>> cases{
      {keys.get_derivation_key(),
       "63d018a08f7a29daa7d1f92cb63f45fa39bbaf5e5f1a78139613bb891e3e6bf9"},
      {keys.get_integrity_key(Role::initiator),
       "d0448f7c74e05b4c1a25c0b61e62c875e852f287e192d4ae536112db51972164"},
      {keys.get_integrity_key(Role::responder),
       "00bd5e123470efc15f53161865fe8b19a1416518a157d651ecd2caddab6a9eae"},
      {keys.get_encryption_key(Role::initiator), "6a27a55af088218d5156edaa9789f934"},
      {keys.get_encryption_key(Role::responder), "d9836ed43edffda553822202ff9f7d48"},
      {child.outbound, "1aa75030d18185338fb509c3822481bb1cc7cd96"},
      {child.inbound, "cfcc29e110287a4ea2798be3455edb260ab8b3d5"},
      {pfs_child.inbound, "c4bcf3b4f6cd8e1801700e4b0ce435e3688fffd3"},
  };
  for (const auto& [key, expected] : cases) EXPECT_EQ(copy_to_bytes(key), decode_hex(expected));
}

}  // namespace
}  // namespace ipsecgw::ike
