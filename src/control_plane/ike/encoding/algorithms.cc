#include "control_plane/ike/encoding/algorithms.h"

#include <algorithm>
#include <array>

namespace ipsecgw::ike {
namespace {

using crypto::HashAlgorithm;
using crypto::KeyExchangeMethod;

constexpr auto ciphers = std::to_array<CipherProperties>({
    {Cipher::aes_128_cbc, "aes128", 16, 0, false, proto::ESP_CIPHER_UNSPECIFIED},
    {Cipher::aes_192_cbc, "aes192", 24, 0, false, proto::ESP_CIPHER_UNSPECIFIED},
    {Cipher::aes_256_cbc, "aes256", 32, 0, false, proto::ESP_CIPHER_UNSPECIFIED},
    {Cipher::aes_128_gcm, "aes128gcm16", 16, 4, true, proto::ESP_CIPHER_AES_128_GCM},
    {Cipher::aes_192_gcm, "aes192gcm16", 24, 4, true, proto::ESP_CIPHER_UNSPECIFIED},
    {Cipher::aes_256_gcm, "aes256gcm16", 32, 4, true, proto::ESP_CIPHER_AES_256_GCM},
    {Cipher::chacha20_poly1305, "chacha20poly1305", 32, 4, true,
     proto::ESP_CIPHER_CHACHA20_POLY1305},
});

constexpr auto prfs = std::to_array<PrfProperties>({
    {Prf::hmac_sha1, "prfsha1", HashAlgorithm::sha1},
    {Prf::hmac_sha256, "prfsha256", HashAlgorithm::sha256},
    {Prf::hmac_sha384, "prfsha384", HashAlgorithm::sha384},
    {Prf::hmac_sha512, "prfsha512", HashAlgorithm::sha512},
});

constexpr auto integrity_algorithms = std::to_array<IntegrityProperties>({
    {Integrity::hmac_sha1, "sha1", HashAlgorithm::sha1, Prf::hmac_sha1,
     proto::ESP_CIPHER_AES_CBC_SHA1},
    {Integrity::hmac_sha256, "sha256", HashAlgorithm::sha256, Prf::hmac_sha256,
     proto::ESP_CIPHER_AES_CBC_SHA256},
    {Integrity::hmac_sha384, "sha384", HashAlgorithm::sha384, Prf::hmac_sha384,
     proto::ESP_CIPHER_AES_CBC_SHA384},
    {Integrity::hmac_sha512, "sha512", HashAlgorithm::sha512, Prf::hmac_sha512,
     proto::ESP_CIPHER_AES_CBC_SHA512},
});

constexpr auto groups = std::to_array<DhGroupProperties>({
    {DhGroup::modp_1024, "modp1024", KeyExchangeMethod::modp_1024},
    {DhGroup::modp_2048, "modp2048", KeyExchangeMethod::modp_2048},
    {DhGroup::modp_3072, "modp3072", KeyExchangeMethod::modp_3072},
    {DhGroup::modp_4096, "modp4096", KeyExchangeMethod::modp_4096},
    {DhGroup::p_256, "ecp256", KeyExchangeMethod::p_256},
    {DhGroup::p_384, "ecp384", KeyExchangeMethod::p_384},
    {DhGroup::p_521, "ecp521", KeyExchangeMethod::p_521},
    {DhGroup::x25519, "x25519", KeyExchangeMethod::x25519},
});

constexpr auto kems = std::to_array<KemProperties>({
    {Kem::ml_kem_768, "mlkem768", crypto::MlKemParameterSet::ml_kem_768},
    {Kem::ml_kem_1024, "mlkem1024", crypto::MlKemParameterSet::ml_kem_1024},
});

template <typename Table, typename Algorithm>
const typename Table::value_type* find_row(const Table& table, Algorithm algorithm) {
  const auto row = std::ranges::find(table, algorithm, &Table::value_type::algorithm);
  return row == table.end() ? nullptr : &*row;
}

template <typename Table, typename Algorithm>
const typename Table::value_type& get_row(const Table& table, Algorithm algorithm) {
  const auto* row = find_row(table, algorithm);
  IPSECGW_CHECK(row != nullptr, "algorithm={:#x} is not implemented",
                static_cast<TransformCode>(algorithm));
  return *row;
}

template <typename Table, typename Algorithm>
std::string get_name(const Table& table, Algorithm algorithm, std::string_view type_name) {
  if (const auto* row = find_row(table, algorithm)) return std::string(row->name);
  const auto code = static_cast<TransformCode>(algorithm);
  if (code == 0) return "none";
  const TransformCode key_bit_count = code >> 16U;
  const std::string name = fmt::format("{}{}", type_name, code & 0xffffU);
  return key_bit_count == 0 ? name : fmt::format("{}_{}", name, key_bit_count);
}

template <typename Algorithm>
std::string format_optional_part(Algorithm algorithm) {
  return algorithm == Algorithm::none ? "" : "-" + to_string(algorithm);
}

bool has_implemented_key_exchanges(const auto& suite) {
  return (suite.group == DhGroup::none || find_row(groups, suite.group) != nullptr) &&
         (suite.kem == Kem::none || find_row(kems, suite.kem) != nullptr);
}

}  // namespace

bool is_implemented(const IkeSuite& suite) {
  return find_row(ciphers, suite.cipher) != nullptr && find_row(prfs, suite.prf) != nullptr &&
         (suite.integrity == Integrity::none ||
          find_row(integrity_algorithms, suite.integrity) != nullptr) &&
         has_implemented_key_exchanges(suite);
}

bool is_implemented(const EspSuite& suite) {
  return find_row(ciphers, suite.cipher) != nullptr &&
         (get_properties(suite.cipher).is_aead
              ? suite.integrity == Integrity::none
              : find_row(integrity_algorithms, suite.integrity) != nullptr) &&
         has_implemented_key_exchanges(suite);
}

const CipherProperties& get_properties(Cipher algorithm) { return get_row(ciphers, algorithm); }
const PrfProperties& get_properties(Prf algorithm) { return get_row(prfs, algorithm); }
const IntegrityProperties& get_properties(Integrity algorithm) {
  return get_row(integrity_algorithms, algorithm);
}
const DhGroupProperties& get_properties(DhGroup algorithm) { return get_row(groups, algorithm); }
const KemProperties& get_properties(Kem algorithm) { return get_row(kems, algorithm); }

std::string to_string(Cipher algorithm) { return get_name(ciphers, algorithm, "encr"); }
std::string to_string(Prf algorithm) { return get_name(prfs, algorithm, "prf"); }
std::string to_string(Integrity algorithm) {
  return get_name(integrity_algorithms, algorithm, "integ");
}
std::string to_string(DhGroup algorithm) { return get_name(groups, algorithm, "group"); }
std::string to_string(Kem algorithm) { return get_name(kems, algorithm, "method"); }
std::string to_string(Esn algorithm) { return algorithm == Esn::disabled ? "noesn" : "esn"; }

std::string IkeSuite::to_string() const {
  return fmt::format("{}{}-{}-{}{}", ike::to_string(cipher), format_optional_part(integrity),
                     ike::to_string(prf), ike::to_string(group), format_optional_part(kem));
}

std::string EspSuite::to_string() const {
  return fmt::format("{}{}{}{}-{}", ike::to_string(cipher), format_optional_part(integrity),
                     format_optional_part(group), format_optional_part(kem), ike::to_string(esn));
}

proto::EspCipher EspSuite::get_esp_cipher() const {
  const CipherProperties& properties = get_properties(cipher);
  return properties.is_aead ? properties.esp_cipher : get_properties(integrity).esp_cipher;
}

}  // namespace ipsecgw::ike
