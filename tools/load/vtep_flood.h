// A flood from one VTEP, at rates that no thread could generate and check packet by packet.
#pragma once

#include <stop_token>

#include "peer/tunnel_config.h"
#include "scenario/event.h"

namespace ipsecgw::load {

// Returns the packets per CPU-second that a front end's receive code takes from a full socket, when
// it does nothing else with them. packet_size is that of the inner packet.
[[nodiscard]] Expected<double> measure_read_rate(std::size_t packet_size);

// Sends packets for the device of tunnel to gateway, from enough ports to reach every front end.
// Returns their number after flood.duration. It skips those that it cannot send in time.
[[nodiscard]] Expected<std::uint64_t> send_flood(const scenario::FloodTunnel& flood,
                                                 const peer::TunnelConfig& tunnel,
                                                 const Endpoint& gateway, double packets_per_second,
                                                 const std::stop_token& stop_token);

}  // namespace ipsecgw::load
