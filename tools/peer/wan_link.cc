#include "peer/wan_link.h"

namespace ipsecgw::peer {

WanLink::Transmission WanLink::reserve_datagram(TimePoint time, const Endpoint& destination,
                                                std::size_t size) {
  if (!config_.wan) {
    return {ports_.front().output->reserve_datagram(destination, size, config_.peer_address)};
  }
  QueuedDatagram& datagram = enqueue_datagram({.direction = Direction::inbound,
                                               .entry_time = time,
                                               .gateway_endpoint = destination,
                                               .port = ports_.front(),
                                               .payload = Bytes(size)});
  return {datagram.payload, datagram.outcome};
}

void WanLink::inject_datagram(const Endpoint& destination, ByteSpan payload,
                              bool uses_mapped_port) {
  const SharedPort& port = uses_mapped_port ? ports_.front() : ports_.back();
  port.output->add_datagram(destination, payload, config_.peer_address);
}

void WanLink::receive_datagram(TimePoint time, TimePoint arrival_time,
                               const ReceivedDatagram& datagram) {
  const bool is_port_mapped = datagram.destination.port == get_mapped_port();
  if (!config_.wan) {
    handler_(time, {arrival_time, datagram.source, datagram.payload, {}, is_port_mapped});
    return;
  }
  enqueue_datagram({.direction = Direction::outbound,
                    .entry_time = arrival_time,
                    .gateway_endpoint = datagram.source,
                    .port = is_port_mapped ? ports_.front() : ports_.back(),
                    .payload = Bytes(datagram.payload.begin(), datagram.payload.end())});
}

void WanLink::handle_timeout(TimePoint time) {
  while (get_next_deadline() <= time) {
    release_datagram(time, in_transit_.extract(in_transit_.begin()).mapped());
  }
}

WanLink::QueuedDatagram& WanLink::enqueue_datagram(QueuedDatagram datagram) {
  datagram.outcome =
      models_[datagram.direction].sample_outcome(*config_.wan, datagram.entry_time, engine_);
  const TimePoint exit_time = datagram.entry_time + datagram.outcome.delay;
  return in_transit_.emplace(exit_time, std::move(datagram))->second;
}

void WanLink::release_datagram(TimePoint time, QueuedDatagram& datagram) {
  if (datagram.direction == Direction::outbound) {
    handler_(time, {datagram.entry_time, datagram.gateway_endpoint, datagram.payload,
                    datagram.outcome, datagram.port.number == get_mapped_port()});
  } else if (!datagram.outcome.is_lost) {
    datagram.port.output->add_datagram(datagram.gateway_endpoint, datagram.payload,
                                       config_.peer_address);
    if (std::exchange(datagram.outcome.is_duplicated, false)) {
      const TimePoint exit_time = datagram.entry_time + datagram.outcome.delay;
      // Without a delay, the hint keeps the copy right behind the original.
      in_transit_.emplace_hint(in_transit_.begin(), exit_time + config_.wan->duplication_delay,
                               std::move(datagram));
    }
  }
}

}  // namespace ipsecgw::peer
