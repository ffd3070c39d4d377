// Notifications (RFC 7296, section 3.10), and failures that the peer is told about.
#pragma once

#include <string>

#include "shared/common/bytes.h"
#include "shared/common/error.h"
#include "shared/common/identifiers.h"

namespace ipsecgw::ike {

enum class Protocol : std::uint8_t { none = 0, ike = 1, esp = 3 };

// A peer may send any other value.
enum class NotifyType : std::uint16_t {
  unsupported_critical_payload = 1,
  invalid_ike_spi = 4,
  invalid_major_version = 5,
  invalid_syntax = 7,
  no_proposal_chosen = 14,
  invalid_ke_payload = 17,
  authentication_failed = 24,
  no_additional_sas = 35,
  internal_address_failure = 36,
  failed_cp_required = 37,
  ts_unacceptable = 38,
  unexpected_nat_detected = 41,
  temporary_failure = 43,
  child_sa_not_found = 44,
  state_not_found = 47,
  initial_contact = 16384,
  nat_detection_source_ip = 16388,
  nat_detection_destination_ip = 16389,
  cookie = 16390,
  rekey_sa = 16393,
  non_first_fragments_also = 16395,
  auth_lifetime = 16403,
  mobike_supported = 16396,
  update_sa_addresses = 16400,
  cookie2 = 16401,
  no_nats_allowed = 16402,
  childless_ikev2_supported = 16418,
  fragmentation_supported = 16430,
  signature_hash_algorithms = 16431,
  use_ppk = 16435,
  ppk_identity = 16436,
  no_ppk_auth = 16437,
  intermediate_exchange_supported = 16438,
  additional_key_exchange = 16441,
};

[[nodiscard]] std::string to_string(NotifyType type);

struct Notify {
  NotifyType type;
  Bytes data;
  Spi esp_spi = 0;  // Zero unless the notification concerns an ESP SA.

  [[nodiscard]] bool is_error() const { return type < NotifyType::initial_contact; }
};

// Why an exchange creates no SA.
struct Failure {
  Notify notify;
  std::string reason;
  std::string_view cause;  // See Event::cause.

  // Whether it ends the IKE SA (RFC 7296, section 2.21.3, and RFC 6989, section 2.5).
  [[nodiscard]] bool is_fatal() const { return notify.type == NotifyType::invalid_syntax; }
  [[nodiscard]] std::string to_string() const;
};

template <typename T>
using Negotiated = Expected<T, Failure>;

template <typename... Args>
[[nodiscard]] tl::unexpected<Failure> make_failure(NotifyType type,
                                                   fmt::format_string<Args...> format,
                                                   Args&&... args) {
  return make_unexpected(Failure{{type}, fmt::format(format, std::forward<Args>(args)...)});
}

}  // namespace ipsecgw::ike
