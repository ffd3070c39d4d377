#include "control_plane/ike/encoding/notify.h"

namespace ipsecgw::ike {

std::string to_string(NotifyType type) {
  switch (type) {
    case NotifyType::unsupported_critical_payload:
      return "UNSUPPORTED_CRITICAL_PAYLOAD";
    case NotifyType::invalid_ike_spi:
      return "INVALID_IKE_SPI";
    case NotifyType::invalid_major_version:
      return "INVALID_MAJOR_VERSION";
    case NotifyType::invalid_syntax:
      return "INVALID_SYNTAX";
    case NotifyType::no_proposal_chosen:
      return "NO_PROPOSAL_CHOSEN";
    case NotifyType::invalid_ke_payload:
      return "INVALID_KE_PAYLOAD";
    case NotifyType::authentication_failed:
      return "AUTHENTICATION_FAILED";
    case NotifyType::no_additional_sas:
      return "NO_ADDITIONAL_SAS";
    case NotifyType::internal_address_failure:
      return "INTERNAL_ADDRESS_FAILURE";
    case NotifyType::failed_cp_required:
      return "FAILED_CP_REQUIRED";
    case NotifyType::ts_unacceptable:
      return "TS_UNACCEPTABLE";
    case NotifyType::unexpected_nat_detected:
      return "UNEXPECTED_NAT_DETECTED";
    case NotifyType::temporary_failure:
      return "TEMPORARY_FAILURE";
    case NotifyType::child_sa_not_found:
      return "CHILD_SA_NOT_FOUND";
    case NotifyType::initial_contact:
      return "INITIAL_CONTACT";
    case NotifyType::nat_detection_source_ip:
      return "NAT_DETECTION_SOURCE_IP";
    case NotifyType::nat_detection_destination_ip:
      return "NAT_DETECTION_DESTINATION_IP";
    case NotifyType::cookie:
      return "COOKIE";
    case NotifyType::auth_lifetime:
      return "AUTH_LIFETIME";
    case NotifyType::rekey_sa:
      return "REKEY_SA";
    case NotifyType::non_first_fragments_also:
      return "NON_FIRST_FRAGMENTS_ALSO";
    case NotifyType::mobike_supported:
      return "MOBIKE_SUPPORTED";
    case NotifyType::update_sa_addresses:
      return "UPDATE_SA_ADDRESSES";
    case NotifyType::cookie2:
      return "COOKIE2";
    case NotifyType::no_nats_allowed:
      return "NO_NATS_ALLOWED";
    case NotifyType::childless_ikev2_supported:
      return "CHILDLESS_IKEV2_SUPPORTED";
    case NotifyType::fragmentation_supported:
      return "IKEV2_FRAGMENTATION_SUPPORTED";
    case NotifyType::signature_hash_algorithms:
      return "SIGNATURE_HASH_ALGORITHMS";
    case NotifyType::state_not_found:
      return "STATE_NOT_FOUND";
    case NotifyType::use_ppk:
      return "USE_PPK";
    case NotifyType::ppk_identity:
      return "PPK_IDENTITY";
    case NotifyType::no_ppk_auth:
      return "NO_PPK_AUTH";
    case NotifyType::intermediate_exchange_supported:
      return "INTERMEDIATE_EXCHANGE_SUPPORTED";
    case NotifyType::additional_key_exchange:
      return "ADDITIONAL_KEY_EXCHANGE";
  }
  return fmt::format("notification {}", static_cast<unsigned>(type));
}

std::string Failure::to_string() const {
  return fmt::format("{}: {}", ike::to_string(notify.type), reason);
}

}  // namespace ipsecgw::ike
