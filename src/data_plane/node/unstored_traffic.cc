#include "data_plane/node/unstored_traffic.h"

#include <algorithm>

#include "proto/control.pb.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

void UnstoredTraffic::start_owner(const OwnerId& owner) {
  const std::vector<proto::NumberedReport> open_sums = get_outbox().take_open_sums();
  if (get_outbox().is_empty()) outboxes_.pop_back();
  while (outboxes_.size() > max_former_owner_count) outboxes_.pop_front();
  outboxes_.emplace_back(owner, TrafficOutbox());
  for (const proto::NumberedReport& sums : open_sums) get_outbox().add_sums(sums);
}

proto::TrafficResponse UnstoredTraffic::handle_request(const proto::TrafficRequest& request) {
  const auto entry = std::find_if(outboxes_.begin(), outboxes_.end(), [&](const auto& other) {
    return other.first == to_owner_id(request.owner());
  });
  if (entry == outboxes_.end()) return {};
  proto::TrafficResponse response;
  if (request.is_for_copy()) {
    response = entry->second.acknowledge_copy(request.received_number());
  } else {
    entry->second.handle_request(request);
    response = entry->second.take_response();
  }
  *response.mutable_owner() = request.owner();
  if (entry->second.is_empty() && std::next(entry) != outboxes_.end()) outboxes_.erase(entry);
  return response;
}

std::vector<proto::TrafficResponse> UnstoredTraffic::list_offers() const {
  std::vector<proto::TrafficResponse> offers;
  std::for_each(outboxes_.begin(), std::prev(outboxes_.end()), [&](const auto& entry) {
    offers.push_back(entry.second.get_log().make_response(/*previous_number=*/0, /*max_size=*/0));
    *offers.back().mutable_owner() = to_proto(entry.first);
  });
  return offers;
}

std::vector<proto::TrafficResponse> UnstoredTraffic::take_copies() {
  std::vector<proto::TrafficResponse> copies;
  for (auto& [owner, outbox] : outboxes_) {
    *copies.emplace_back(outbox.take_copy()).mutable_owner() = to_proto(owner);
  }
  return copies;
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
  for (const proto::NumberedReport& sums : get_outbox().take_open_sums()) {
    *counts.add_messages()->mutable_traffic_response()->add_reports() = sums;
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
    if (response.has_owner()) {
      outboxes_.emplace(std::prev(outboxes_.end()), to_owner_id(response.owner()),
                        TrafficOutbox(response));
    } else {
      for (const proto::NumberedReport& sums : response.reports()) get_outbox().add_sums(sums);
    }
  }
}

}  // namespace ipsecgw
