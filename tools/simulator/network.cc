#include "simulator/network.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

namespace ipsecgw::simulator {
namespace {

bool affects_link(const LinkFault& fault, const IpAddress& source, const IpAddress& destination,
                  Channel channel) {
  return fault.channel.value_or(channel) == channel && source != destination &&
         fault.sources.contains(source) && fault.destinations.contains(destination);
}

// By default, the order of a map's entries depends on its address.
std::string serialize_with_sorted_maps(const proto::ControlMessage& message) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream output(&bytes);
    google::protobuf::io::CodedOutputStream coded_output(&output);
    coded_output.SetSerializationDeterministic(true);
    message.SerializeToCodedStream(&coded_output);
  }
  return bytes;
}

}  // namespace

Network::Network(EventLoop& loop, Sampler& sampler, Trace& trace, Duration latency, Duration jitter)
    : loop_(loop),
      sampler_(sampler),
      trace_(trace),
      latency_(latency),
      jitter_(jitter),
      datagram_network_(loop) {
  control_network_.set_delivery_policy(std::bind_front(&Network::route_message, this));
  datagram_network_.set_delivery_policy(std::bind_front(&Network::route_datagram, this));
}

Task Network::add_fault(LinkFault fault) {
  return [this, position = faults_.insert(faults_.end(), std::move(fault))] {
    faults_.erase(position);
  };
}

bool Network::is_link_down(const IpAddress& source, const IpAddress& destination) const {
  return std::ranges::any_of(faults_, [&](const LinkFault& fault) {
    return affects_link(fault, source, destination, Channel::datagram) &&
           (fault.loss_ratio == 1 || fault.release_time > loop_.get_time());
  });
}

std::vector<Duration> Network::sample_delays(const IpAddress& source, const IpAddress& destination,
                                             Channel channel) {
  std::vector<Duration> delays{sample_latency()};
  Duration hold_time{};
  for (const LinkFault& fault : faults_) {
    if (!affects_link(fault, source, destination, channel)) continue;
    if (sampler_.sample_bool(fault.loss_ratio)) return {};
    if (sampler_.sample_bool(fault.delay_ratio))
      delays[0] += sampler_.sample_duration(fault.max_delay);
    if (sampler_.sample_bool(fault.duplication_ratio)) {
      delays.push_back(latency_ + sampler_.sample_duration(fault.max_delay));
    }
    hold_time = std::max(hold_time, fault.release_time - loop_.get_time());
  }
  for (Duration& delay : delays) {
    delay += hold_time;
    last_arrival_time_ = std::max(last_arrival_time_, loop_.get_time() + delay);
  }
  return delays;
}

std::vector<Duration> Network::route_message(const Member& sender, const Member& recipient,
                                             const proto::ControlMessage& message) {
  trace_.hash_event(serialize_with_sorted_maps(message));
  for (const MessageObserver& observer : message_observers_) observer(sender, recipient, message);
  std::vector<Duration> delays =
      sample_delays(addresses_.at(sender.name), addresses_.at(recipient.name), Channel::control);
  if (trace_.is_verbose()) {
    trace_.print_event("{} -> {}{}: {}", sender.name, recipient.name,
                       delays.empty() ? " (lost)" : "", message.ShortDebugString());
  }
  return delays;
}

std::vector<Duration> Network::route_datagram(const ReceivedDatagram& datagram) {
  trace_.hash_event(as_string_view(datagram.payload));
  for (const DatagramObserver& observer : datagram_observers_) observer(datagram);
  const auto is_too_large = [&](const LinkFault& fault) {
    return datagram.payload.size() > fault.max_payload_size &&
           affects_link(fault, datagram.source.address, datagram.destination.address,
                        Channel::datagram);
  };
  if (std::ranges::any_of(faults_, is_too_large)) return {};
  return sample_delays(datagram.source.address, datagram.destination.address, Channel::datagram);
}

}  // namespace ipsecgw::simulator
