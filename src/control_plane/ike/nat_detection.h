// The NAT detection notifications of IKE_SA_INIT (RFC 7296, section 2.23).
#pragma once

#include "control_plane/ike/encoding/payloads.h"

namespace ipsecgw::ike {

// header is that of the message that carries the notifications.
[[nodiscard]] std::vector<Notify> make_nat_notifies(const Header& header, const Path& path,
                                                    bool forces_encapsulation);

[[nodiscard]] bool has_nat_notifies(const Payloads& payloads);

// Returns whether ESP will be encapsulated in UDP, given the peer's IKE_SA_INIT message. Fails if
// forces_encapsulation is set and the peer lacks NAT traversal.
[[nodiscard]] Negotiated<bool> negotiate_encapsulation(const Header& header, const Path& path,
                                                       const Payloads& payloads,
                                                       bool forces_encapsulation);

// Whether request has a NO_NATS_ALLOWED that differs from path (RFC 4555, sections 3.9 and 4.2.6).
[[nodiscard]] bool has_prohibited_nat(const Payloads& request, const Path& path);

}  // namespace ipsecgw::ike
