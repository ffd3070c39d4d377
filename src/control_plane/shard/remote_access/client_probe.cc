#include "control_plane/shard/remote_access/client_probe.h"

#include <absl/algorithm/container.h>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// The scheduler repeats a request that exceeds it.
constexpr std::size_t max_request_count = 8;

}  // namespace

void ClientProbe::add_request(const proto::SessionProbe& request) {
  is_displacing_ |= request.is_displacing();
  if (probe_ids_.size() == max_request_count || absl::c_linear_search(probe_ids_, request.id())) {
    return;
  }
  probe_ids_.push_back(request.id());
  const Endpoint source = to_endpoint(request.sign_in_source());
  if (!request.has_sign_in_source() || absl::c_linear_search(sign_in_sources_, source)) return;
  sign_in_sources_.push_back(source);
  // The client may be reachable only there.
  transmission_count_ = std::min(transmission_count_, max_transmission_count / 2);
}

ClientProbe::Action ClientProbe::poll_action(TimePoint current_time) {
  if (current_time < deadline_) return Action::none;
  if (transmission_count_ == max_transmission_count) {
    return is_displacing_ ? Action::displace_client : Action::drop_client;
  }
  ++transmission_count_;
  postpone_transmission(current_time);
  return Action::transmit;
}

void ClientProbe::postpone_transmission(TimePoint current_time) {
  if (transmission_count_ > 0) deadline_ = current_time + transmission_interval;
}

void ClientProbe::report_answer(const TunnelContext& context, const Endpoint& source) const {
  const proto::LeaseRecord* lease = context.state.leases.find_record(scheduler_lease_index);
  if (lease == nullptr) return;
  proto::ControlMessage message;
  proto::SessionProbeAnswer& answer = *message.mutable_session_probe_answer();
  answer.set_tunnel_uid(context.tunnel.record.uid());
  answer.mutable_probe_ids()->Assign(probe_ids_.begin(), probe_ids_.end());
  *answer.mutable_source() = to_proto(source);
  context.services.controller.transport.send_message(to_incarnation_id(lease->holder()),
                                                     std::move(message));
}

}  // namespace ipsecgw
