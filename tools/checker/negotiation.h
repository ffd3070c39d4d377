// Tells a rekey that was due from a renegotiation.
#pragma once

#include <cstdint>
#include <optional>

#include "checker/packet_record.h"

namespace ipsecgw::checker {

// The state of an SA at the time of its rekey.
struct ReplacedSa {
  Duration age{};
  Duration lifetime{};             // As configured at the end that started the exchange.
  double sequence_space_used = 0;  // In [0, 1], in the direction that used more.
};

// An IKE_SA_INIT or CREATE_CHILD_SA exchange on an established tunnel.
struct Negotiation {
  bool is_scripted = false;
  std::optional<ReplacedSa> replaced_sa;  // Set if the exchange is a rekey.
  // Set if it rekeys the first child of a laptop's sign-in: the time that the sign-in took.
  std::optional<TimeRange> sign_in_period;

  // Implementations rekey at a random time before a limit, but not in the first half.
  [[nodiscard]] bool is_renegotiation() const {
    if (is_scripted) return false;
    return !replaced_sa ||
           (replaced_sa->age < replaced_sa->lifetime / 2 && replaced_sa->sequence_space_used < 0.5);
  }
};

}  // namespace ipsecgw::checker
