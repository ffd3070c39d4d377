#include "control_plane/scheduler/load_publisher.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

void LoadPublisher::handle_load(const proto::NodeLoad& load) {
  LoadSum& sum = sums_[to_owner_id(load.owner())];
  ++sum.summary_count;
  for (const proto::WorkerLoad& worker : load.workers()) {
    sum.utilization += worker.utilization() / static_cast<float>(load.workers_size());
    sum.bits_per_second += worker.bits_per_second();
  }
  if (!timer_.is_pending()) timer_.start_once(interval, [this] { write_record(); });
}

void LoadPublisher::write_record() {
  proto::PoolLoadRecord record;
  for (const auto& [owner, sum] : std::exchange(sums_, {})) {
    if (sum.bits_per_second == 0) continue;
    proto::OwnerLoad& load = *record.add_owners();
    *load.mutable_owner() = to_proto(owner);
    load.set_utilization(sum.utilization / sum.summary_count);
    load.set_bits_per_second(sum.bits_per_second / sum.summary_count);
  }
  const proto::PoolLoadRecord* stored = context_.state.pool_load.find_record("");
  const bool was_idle = stored == nullptr || stored->owners().empty();
  if ((was_idle && record.owners().empty()) || std::exchange(is_writing_, true)) return;
  Transaction transaction = lease_.create_transaction();
  context_.state.pool_load.add_put(transaction, "", record);
  context_.store.commit_transaction(
      std::move(transaction),
      scope_.bind_callback([this](CommitOutcome /*outcome*/) { is_writing_ = false; }));
}

}  // namespace ipsecgw
