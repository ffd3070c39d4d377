// A configuration profile for macOS and iOS, in the form of an XML property list.
#include <absl/strings/escaping.h>

#include <boost/property_tree/xml_parser.hpp>
#include <boost/uuid/name_generator_sha1.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <nlohmann/json.hpp>
#include <sstream>

#include "control_plane/device_config/client_profile.h"
#include "control_plane/ike/algorithm_policy.h"
#include "shared/common/proto_conversion.h"
#include "shared/crypto/certificate.h"
#include "shared/crypto/pem.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using boost::property_tree::ptree;

// NOLINTNEXTLINE(misc-no-recursion): the depth is that of the literals in this file.
void append_plist_value(const Json& value, ptree& parent) {
  if (value.is_structured()) {
    ptree& container = parent.add_child(value.is_object() ? "dict" : "array", {});
    for (const auto& item : value.items()) {
      if (value.is_object()) container.add("key", item.key());
      append_plist_value(item.value(), container);
    }
  } else if (value.is_binary()) {
    parent.add("data", absl::Base64Escape(copy_to_string(value.get_binary())));
  } else if (value.is_string()) {
    parent.add("string", value.get<std::string>());
  } else {
    parent.add("integer", value.dump());
  }
}

std::string encode_plist(const Json& value) {
  ptree document;
  ptree& root = document.add_child("plist", {});
  root.put("<xmlattr>.version", "1.0");
  append_plist_value(value, root);
  std::ostringstream output;
  write_xml(output, document, boost::property_tree::xml_writer_make_settings<std::string>(' ', 2));
  return output.str();
}

// The identifiers are stable, so installing a later profile replaces the earlier one.
Json make_payload(const ClientProfile& profile, const std::string& type, Json fields) {
  const std::string identifier =
      fmt::format("{}.{}.{}", profile.endpoint.gateway_id(), profile.user.name(), type);
  const boost::uuids::name_generator_sha1 generate_uuid(boost::uuids::ns::dns());
  fields.update({{"PayloadType", type},
                 {"PayloadVersion", 1},
                 {"PayloadIdentifier", identifier},
                 {"PayloadUUID", to_string(generate_uuid(identifier))},
                 {"PayloadDisplayName", profile.get_connection_name()}});
  return fields;
}

Json make_data_payload(const ClientProfile& profile, const std::string& type, ByteSpan content) {
  return make_payload(profile, type,
                      {{"PayloadContent", Json::binary({content.begin(), content.end()})}});
}

// protocol is "ike" or "esp".
Expected<Json> make_sa_parameters(const std::string& protocol, const auto& policy,
                                  std::uint32_t lifetime_seconds) {
  using ike::Cipher, ike::DhGroup, ike::Integrity;
  Json parameters{{"LifeTimeInMinutes", std::clamp(lifetime_seconds / 60, 10U, 1440U)}};
  ASSIGN_OR_RETURN(parameters["EncryptionAlgorithm"],
                   select_client_algorithm(protocol + "_ciphers", policy.ciphers,
                                           {{Cipher::aes_256_gcm, "AES-256-GCM"},
                                            {Cipher::aes_256_cbc, "AES-256"},
                                            {Cipher::chacha20_poly1305, "ChaCha20Poly1305"},
                                            {Cipher::aes_128_gcm, "AES-128-GCM"},
                                            {Cipher::aes_128_cbc, "AES-128"}}));
  ASSIGN_OR_RETURN(parameters["IntegrityAlgorithm"],
                   select_client_algorithm(protocol + "_hashes", policy.integrity_algorithms,
                                           {{Integrity::hmac_sha256, "SHA2-256"},
                                            {Integrity::hmac_sha384, "SHA2-384"},
                                            {Integrity::hmac_sha512, "SHA2-512"}}));
  ASSIGN_OR_RETURN(const int group,
                   select_client_algorithm<int>(protocol + "_groups", policy.groups,
                                                {{DhGroup::p_256, 19},
                                                 {DhGroup::p_384, 20},
                                                 {DhGroup::p_521, 21},
                                                 {DhGroup::x25519, 31},
                                                 {DhGroup::modp_2048, 14},
                                                 {DhGroup::modp_3072, 15},
                                                 {DhGroup::modp_4096, 16},
                                                 {DhGroup::none, 0}}));
  if (group != 0) parameters["DiffieHellmanGroup"] = group;
  return parameters;
}

Expected<Json> make_ike_settings(const ClientProfile& profile) {
  const proto::TunnelRecord& tunnel = profile.endpoint.tunnel_template();
  ASSIGN_OR_RETURN(Json ike_parameters, make_sa_parameters("ike", ike::make_ike_policy(tunnel),
                                                           tunnel.ike_lifetime_seconds()));
  ASSIGN_OR_RETURN(
      const Json child_parameters,
      make_sa_parameters("esp", ike::make_esp_policy(tunnel), tunnel.child_lifetime_seconds()));
  if (tunnel.requires_ml_kem()) {
    // Each element is one more exchange, and not an alternative.
    ike_parameters["PostQuantumKeyExchangeMethods"] =
        Json::array({static_cast<ike::TransformCode>(ike::Kem::ml_kem_768)});
  }
  return Json{{"RemoteAddress", profile.get_gateway_address()},
              {"RemoteIdentifier", profile.endpoint.gateway_id()},
              {"AuthenticationMethod", "Certificate"},
              {"IKESecurityAssociationParameters", ike_parameters},
              {"ChildSecurityAssociationParameters", child_parameters},
              {"EnablePFS", child_parameters.count("DiffieHellmanGroup")}};
}

Json make_dns_settings(const proto::RemoteEndpointRecord& endpoint) {
  const std::vector domains(endpoint.dns_domains().begin(), endpoint.dns_domains().end());
  // The empty domain matches every name.
  Json settings{{"DNSProtocol", "Cleartext"},
                {"SupplementalMatchDomains", domains.empty() ? Json::array({""}) : Json(domains)}};
  for (const std::string& server : endpoint.dns_servers()) {
    settings["ServerAddresses"].push_back(to_ip_address(server).to_string());
  }
  return settings;
}

// The default is RSA. Any other type must come with the name of the gateway's authority.
Expected<Json> make_key_settings(ClientKeyType key_type, ByteSpan authority_der) {
  if (key_type == ClientKeyType::rsa) return Json::object();
  constexpr std::array type_names{"RSA", "ECDSA256", "ECDSA384", "ECDSA521"};
  ASSIGN_OR_RETURN(const auto authority, crypto::Certificate::parse(authority_der));
  const std::string subject = authority.format_subject();  // It has only a common name.
  return Json{{"CertificateType", type_names.at(static_cast<std::size_t>(key_type))},
              {"ServerCertificateIssuerCommonName", subject.substr(subject.find('=') + 1)}};
}

}  // namespace

Expected<std::string> render_apple_profile(const ClientProfile& profile) {
  RETURN_IF_ERROR(profile.check_standard_ports());
  ASSIGN_OR_RETURN(Json settings, make_ike_settings(profile));
  ASSIGN_OR_RETURN(const auto authorities,
                   crypto::decode_pem(profile.authority_pem, crypto::certificate_label));
  Json payloads =
      Json::array({make_data_payload(profile, "com.apple.security.root", authorities.front())});
  if (!profile.certificate_id) {
    settings.update({{"LocalIdentifier", profile.user.name()},
                     {"AuthName", profile.user.name()},
                     {"ExtendedAuthEnabled", 1}});
  } else if (profile.certificate_id->type == ike::IdentityType::fqdn ||
             profile.certificate_id->type == ike::IdentityType::email) {
    // The gateway never has the user's key, so the administrator replaces this content.
    payloads += make_data_payload(profile, "com.apple.security.pkcs12", as_byte_span("PKCS12"));
    settings.update({{"LocalIdentifier", profile.certificate_id->get_lookup_key()},
                     {"PayloadCertificateUUID", payloads.back().at("PayloadUUID")}});
    ASSIGN_OR_RETURN(const Json key_settings,
                     make_key_settings(profile.key_type, authorities.front()));
    settings.update(key_settings);
  } else {
    return make_error(ErrorCode::failed_precondition,
                      "this device needs a DNS name or an e-mail address as the certificate_id, "
                      "got {}",
                      ike::to_string(profile.user.certificate_id()));
  }
  Json connection{{"UserDefinedName", profile.get_connection_name()},
                  {"VPNType", "IKEv2"},
                  {"IKEv2", settings}};
  if (!profile.endpoint.dns_servers().empty()) {
    connection["DNS"] = make_dns_settings(profile.endpoint);
  }
  payloads += make_payload(profile, "com.apple.vpn.managed", connection);
  return encode_plist(
      make_payload(profile, "Configuration",
                   {{"PayloadDescription", "An IKEv2 connection. Not tested on an Apple device."},
                    {"PayloadContent", payloads}}));
}

}  // namespace ipsecgw
