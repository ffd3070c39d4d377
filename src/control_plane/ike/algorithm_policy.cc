#include "control_plane/ike/algorithm_policy.h"

#include <algorithm>
#include <array>

namespace ipsecgw::ike {
namespace {

constexpr std::array ml_kems{Kem::ml_kem_768, Kem::ml_kem_1024};

template <typename SaPolicy>
SaPolicy allow_weak_algorithms(SaPolicy policy) {
  policy.integrity_algorithms.push_back(Integrity::hmac_sha1);
  policy.groups.push_back(DhGroup::modp_1024);
  return policy;
}

template <typename Algorithm>
void override_list(const google::protobuf::RepeatedField<TransformCode>& codes,
                   const std::vector<Algorithm>& known, std::vector<Algorithm>& list) {
  std::vector<Algorithm> configured;
  for (const TransformCode code : codes) {
    if (std::ranges::count(known, Algorithm{code}) != 0) configured.push_back(Algorithm{code});
  }
  if (!configured.empty()) list = std::move(configured);
}

template <typename SaPolicy>
SaPolicy override_defaults(const proto::AlgorithmPolicy& record, const SaPolicy& widest) {
  SaPolicy policy;
  override_list(record.ciphers(), widest.ciphers, policy.ciphers);
  override_list(record.hashes(), widest.integrity_algorithms, policy.integrity_algorithms);
  override_list(record.groups(), widest.groups, policy.groups);
  policy.kems = list_supported_kems();
  return policy;
}

IkePolicy derive_prfs(IkePolicy policy) {
  policy.prfs.clear();
  for (const Integrity integrity : policy.integrity_algorithms) {
    policy.prfs.push_back(get_properties(integrity).prf);
  }
  return policy;
}

}  // namespace

IkePolicy make_widest_ike_policy() { return derive_prfs(allow_weak_algorithms(IkePolicy())); }

std::vector<Kem> list_supported_kems() {
  std::vector<Kem> kems;
  if (crypto::check_ml_kem_support()) kems.assign(ml_kems.begin(), ml_kems.end());
  kems.push_back(Kem::none);
  return kems;
}

std::vector<IkePolicy> list_ike_policies_with_one_weak_algorithm() {
  const IkePolicy widest = make_widest_ike_policy();
  return {{.groups = widest.groups},
          {.prfs = widest.prfs, .integrity_algorithms = widest.integrity_algorithms}};
}

EspPolicy make_widest_esp_policy() {
  return allow_weak_algorithms(
      EspPolicy{.ciphers = {Cipher::aes_256_gcm, Cipher::aes_128_gcm, Cipher::chacha20_poly1305,
                            Cipher::aes_256_cbc, Cipher::aes_192_cbc, Cipher::aes_128_cbc}});
}

IkePolicy make_ike_policy(const proto::TunnelRecord& tunnel) {
  IkePolicy policy =
      derive_prfs(override_defaults(tunnel.ike_algorithms(), make_widest_ike_policy()));
  // In a build without ML-KEM, every handshake of such a tunnel fails.
  if (tunnel.requires_ml_kem()) policy.kems.assign(ml_kems.begin(), ml_kems.end());
  policy.announces_ppk = !tunnel.encrypted_ppk().empty();
  return policy;
}

EspPolicy make_esp_policy(const proto::TunnelRecord& tunnel) {
  return override_defaults(tunnel.esp_algorithms(), make_widest_esp_policy());
}

const std::string& get_ppk_id(const proto::TunnelRecord& tunnel) {
  return tunnel.ppk_id().empty() ? tunnel.gateway_id() : tunnel.ppk_id();
}

std::vector<proto::EspCipher> list_esp_ciphers(const EspPolicy& policy) {
  std::vector<proto::EspCipher> ciphers;
  for (const Cipher cipher : policy.ciphers) {
    for (const Integrity integrity : policy.integrity_algorithms) {
      const auto esp_cipher = EspSuite{.cipher = cipher, .integrity = integrity}.get_esp_cipher();
      if (std::ranges::count(ciphers, esp_cipher) == 0) ciphers.push_back(esp_cipher);
    }
  }
  return ciphers;
}

}  // namespace ipsecgw::ike
