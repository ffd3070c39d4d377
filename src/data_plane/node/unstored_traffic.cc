#include "data_plane/node/unstored_traffic.h"

#include <algorithm>

#include "proto/control.pb.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

void UnstoredTraffic::start_owner(const OwnerId& owner) {
  const std::vector<proto::TrafficReport> open_sums = get_outbox().take_open_sums();
  if (get_outbox().is_empty()) outboxes_.pop_back();
  while (outboxes_.size() > max_former_owner_count) outboxes_.pop_front();
  outboxes_.emplace_back(owner, TrafficOutbox());
  for (const proto::TrafficReport& sums : open_sums) get_outbox().add_sums(sums);
}

proto::TrafficResponse UnstoredTraffic::handle_request(const proto::TrafficRequest& request) {
  const auto entry = std::find_if(outboxes_.begin(), outboxes_.end(), [&](const auto& other) {
    return other.first == to_owner_id(request.owner());
  });
  if (entry == outboxes_.end()) return {};
  entry->second.handle_request(request);
  proto::TrafficResponse response = entry->second.take_response();
  if (entry->second.is_empty() && std::next(entry) != outboxes_.end()) outboxes_.erase(entry);
  return response;
}

std::vector<OwnerId> UnstoredTraffic::list_former_owners() const {
  std::vector<OwnerId> owners;
  std::transform(outboxes_.begin(), std::prev(outboxes_.end()), std::back_inserter(owners),
                 [](const auto& entry) { return entry.first; });
  return owners;
}

WallTime UnstoredTraffic::find_first_unstored_time() const {
  WallTime time = WallTime::max();
  for (const auto& [owner, outbox] : outboxes_) {
    time = std::min(time, outbox.find_first_unstored_time());
  }
  return time;
}

// The format is an Envelope of TrafficResponses. Each without an owner has one hour's open sums.
std::string UnstoredTraffic::take_counts() {
  proto::Envelope counts;
  for (const proto::TrafficReport& sums : get_outbox().take_open_sums()) {
    counts.add_messages()->mutable_traffic_response()->add_reports(sums.SerializeAsString());
  }
  for (const auto& [owner, outbox] : std::exchange(*this, {}).outboxes_) {
    if (outbox.is_empty()) continue;
    proto::TrafficResponse& response = *counts.add_messages()->mutable_traffic_response();
    response = outbox.copy_reports();
    *response.mutable_owner() = to_proto(owner);
  }
  return counts.SerializeAsString();
}

void UnstoredTraffic::load_counts(const std::string& counts) {
  proto::Envelope envelope;
  if (!envelope.ParseFromString(counts)) return;
  for (const proto::ControlMessage& message : envelope.messages()) {
    const proto::TrafficResponse& response = message.traffic_response();
    proto::TrafficReport sums;
    if (response.has_owner()) {
      outboxes_.emplace(std::prev(outboxes_.end()), to_owner_id(response.owner()),
                        TrafficOutbox(response));
    } else if (response.reports_size() == 1 && sums.ParseFromString(response.reports(0))) {
      get_outbox().add_sums(sums);
    }
  }
}

}  // namespace ipsecgw
