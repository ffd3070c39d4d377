#include "control_plane/scheduler/traffic_copies.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

TrafficCopies::TrafficCopies(ControllerContext& context) : context_(context) {
  timer_.start_periodic(offer_interval, [this] { offer_reports(); });
}

void TrafficCopies::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (const proto::TrafficResponse& response = message.traffic_response(); response.is_copy()) {
    Copy& copy = copies_[to_owner_id(response.owner())];
    copy.receive_time = context_.loop.get_time();
    if (copy.log.apply_response(response) && copy.log.get_reports().empty()) return;
    proto::ControlMessage acknowledgement;
    proto::TrafficRequest& request = *acknowledgement.mutable_traffic_request();
    *request.mutable_owner() = response.owner();
    request.set_received_number(copy.log.get_last_number());
    request.set_is_for_copy(true);
    context_.transport.send_message(sender.incarnation, std::move(acknowledgement));
  } else if (message.has_traffic_request()) {
    const proto::TrafficRequest& request = message.traffic_request();
    const auto copy = copies_.find(to_owner_id(request.owner()));
    if (copy == copies_.end()) return;
    ReportLog& log = copy->second.log;
    log.free_reports(request.stored_number());
    proto::TrafficResponse answer =
        log.make_response(request.received_number(), ReportLog::scheduler_response_size);
    if (!answer.reports().empty())
      send_response(sender.incarnation, copy->first, std::move(answer));
  }
}

std::size_t TrafficCopies::count_bytes() const {
  std::size_t byte_count = 0;
  for (const auto& [owner, copy] : copies_) byte_count += copy.log.get_byte_count();
  return byte_count;
}

void TrafficCopies::send_response(const IncarnationId& scheduler, const OwnerId& owner,
                                  proto::TrafficResponse response) {
  *response.mutable_owner() = to_proto(owner);
  proto::ControlMessage message;
  *message.mutable_traffic_response() = std::move(response);
  context_.transport.send_message(scheduler, std::move(message));
}

void TrafficCopies::offer_reports() {
  const auto is_silent = [this](const Copy& copy) {
    return context_.loop.get_time() - copy.receive_time > silence_timeout;
  };
  std::erase_if(copies_, [&](const auto& entry) {
    return is_silent(entry.second) && entry.second.log.get_reports().empty();
  });
  const proto::LeaseRecord* lease = context_.state.leases.find_record(scheduler_lease_index);
  if (lease == nullptr) return;
  for (const auto& [owner, copy] : copies_) {
    if (!is_silent(copy)) continue;
    send_response(to_incarnation_id(lease->holder()), owner,
                  copy.log.make_response(/*previous_number=*/0, /*max_size=*/0));
  }
}

}  // namespace ipsecgw
