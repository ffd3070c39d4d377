#include "control_plane/scheduler/counted_owners.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// The TrafficRecord with this key, which no chunk has, lists the owners in its cursors. In that
// table, every backup, restore and repair keeps the list together with the chunks.
constexpr std::uint32_t owner_list_key = 1U << 30U;
// Groups the owners that join together.
constexpr Duration write_delay = 100ms;
constexpr Duration expiry_interval = 10s;

}  // namespace

CountedOwners::CountedOwners(ControllerContext& context, Lease lease,
                             const ReportWatermark& watermark)
    : context_(context),
      lease_(std::move(lease)),
      watermark_(watermark),
      write_timer_(context.loop),
      expiry_timer_(context.loop) {
  list_subscription_ = context.state.traffic.watch_entries(
      [this](std::uint32_t key, const auto* /*previous*/, const auto* current) {
        if (key != owner_list_key) return;
        stored_owners_.clear();
        if (current == nullptr) return;
        for (const proto::TrafficCursor& cursor : current->record.cursors()) {
          stored_owners_.insert(to_owner_id(cursor.owner()));
        }
      });
  for (const OwnerId& owner : stored_owners_) {
    deadlines_[owner] = context.loop.get_time() + retention;
  }
  node_subscription_ = context.state.nodes.watch_entries(
      [this](const OwnerId& owner, const auto* /*previous*/, const auto* current) {
        deadlines_[owner] =
            current == nullptr ? context_.loop.get_time() + retention : TimePoint::max();
        if (stored_owners_.contains(owner) || write_timer_.is_pending()) return;
        write_timer_.start_once(write_delay, [this] { store_owners(); });
      });
  expiry_timer_.start_periodic(expiry_interval, [this] {
    drop_expired_owners();
    store_owners();
  });
  store_owners();
}

void CountedOwners::drop_expired_owners() {
  std::multimap<TimePoint, OwnerId> former_owners;
  for (const auto& [owner, deadline] : deadlines_) {
    if (deadline != TimePoint::max()) former_owners.emplace(deadline, owner);
  }
  std::size_t former_owner_count = former_owners.size();
  for (const auto& [deadline, owner] : former_owners) {
    if (deadline > watermark_.get_time() && former_owner_count <= max_former_owner_count) break;
    deadlines_.erase(owner);
    --former_owner_count;
  }
}

void CountedOwners::store_owners() {
  const auto get_owner = [](const auto& entry) { return entry.first; };
  if (is_writing_ || std::ranges::equal(deadlines_, stored_owners_, {}, get_owner)) return;
  proto::TrafficRecord list;
  for (const auto& [owner, deadline] : deadlines_) {
    *list.add_cursors()->mutable_owner() = to_proto(owner);
  }
  Transaction transaction = lease_.create_transaction();
  context_.state.traffic.add_put(transaction, owner_list_key, list);
  is_writing_ = true;
  auto finish_write = [this](CommitOutcome outcome) {
    is_writing_ = false;
    // After any other outcome, expiry_timer_ repeats the write.
    if (outcome != CommitOutcome::committed) return;
    write_timer_.start_once(write_delay, [this] { store_owners(); });
  };
  context_.store.commit_transaction(std::move(transaction), scope_.bind_callback(finish_write));
}

}  // namespace ipsecgw
