#include "control_plane/scheduler/response_index.h"

#include "control_plane/store/commit_queue.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

proto::AdminResponse make_admin_response(const RequestId& request_id,
                                         const Expected<void>& outcome) {
  proto::AdminResponse response;
  *response.mutable_request_id() = to_proto(request_id);
  if (!outcome) {
    response.set_error_code(static_cast<std::uint32_t>(outcome.error().code));
    response.set_error_field(outcome.error().field);
    response.set_error_message(outcome.error().message);
  }
  return response;
}

Expected<void> to_outcome(const proto::AdminResponse& response) {
  if (response.error_code() == 0) return {};
  return make_unexpected(Error{static_cast<ErrorCode>(response.error_code()),
                               response.error_field(), response.error_message()});
}

ResponseIndex::ResponseIndex(const ClusterState& state, Listener listener)
    : state_(state), listener_(std::move(listener)) {
  subscription_ = state.scheduler_commits.watch_entries(
      [this](std::uint32_t key, const auto* previous, const auto* current) {
        if (previous != nullptr) remove_record(previous->record);
        if (current != nullptr) add_record(key, current->record);
      });
}

const proto::AdminResponse* ResponseIndex::find_response(const RequestId& request_id) const {
  const auto iterator = record_keys_.find(request_id);
  if (iterator == record_keys_.end()) return nullptr;
  for (const auto& response : state_.scheduler_commits.find_record(iterator->second)->responses()) {
    if (to_request_id(response.request_id()) == request_id) return &response;
  }
  return nullptr;
}

void ResponseIndex::add_record(std::uint32_t key, const proto::SchedulerCommitRecord& record) {
  if (record.sequence_number() > last_sequence_number_) {
    last_sequence_number_ = record.sequence_number();
    const auto* oldest =
        state_.scheduler_commits.find_entry((key + 1) % CommitQueue::commit_record_count);
    overwritten_revision_ = oldest != nullptr ? oldest->mod_revision : 0;
  }
  for (const proto::AdminResponse& response : record.responses()) {
    record_keys_[to_request_id(response.request_id())] = key;
    listener_(response);
  }
}

void ResponseIndex::remove_record(const proto::SchedulerCommitRecord& record) {
  for (const proto::AdminResponse& response : record.responses()) {
    record_keys_.erase(to_request_id(response.request_id()));
  }
}

}  // namespace ipsecgw
