// Reads all mirrored keys of etcd at one revision, in bounded ranges and several at a time.
#pragma once

#include <map>
#include <set>

#include "control_plane/store/etcd_connection.h"
#include "control_plane/store/range_page_size.h"
#include "control_plane/store/range_split.h"

namespace ipsecgw {

// etcd's first key. As the end of a range, it means no upper bound.
inline const std::string zero_key(1, '\0');

// Takes the key and the value out of entry.
[[nodiscard]] StoreEvent to_store_event(proto::etcd::KeyValue& entry, bool is_deleted);

// Repeats each call until it succeeds, and starts again if its revision is compacted.
class SnapshotLoader {
 public:
  static constexpr std::size_t max_call_count = 4;  // In flight.

  // The events of snapshot are sorted by key. The callback may destroy the loader.
  using Callback = std::function<void(StoreUpdate snapshot)>;

  // member_index selects the member to call, and advances when that one fails. No request spans one
  // of boundary_keys, which are sorted. Every reference must outlive this object.
  SnapshotLoader(EventLoop& loop, EtcdConnection& connection, std::size_t& member_index,
                 std::size_t member_count, std::vector<std::string> boundary_keys,
                 Callback callback);

 private:
  struct PageRead {
    KeyRange range;
    std::size_t member_index = 0;
    // The copy with the fewest invalid checksums, while other members are asked for theirs.
    std::optional<proto::etcd::RangeResponse> best_page;
    std::set<std::size_t> answered_indexes;
    std::size_t comparison_count = 0;
  };

  void restart_load();
  void start_reads();
  void request_page(const std::shared_ptr<PageRead>& read);
  void retry_page(const std::shared_ptr<PageRead>& read);
  void select_intact_page(const std::shared_ptr<PageRead>& read,
                          Expected<proto::etcd::RangeResponse> response);
  void accept_page(const KeyRange& range, proto::etcd::RangeResponse& page);

  EventLoop& loop_;
  EtcdConnection& connection_;
  std::size_t& member_index_;
  std::size_t member_count_;
  std::vector<std::string> boundary_keys_;
  Callback callback_;
  Revision revision_ = 0;  // Zero until the first response.
  std::vector<KeyRange> waiting_ranges_;
  std::size_t read_count_ = 0;
  std::map<std::string, std::vector<StoreEvent>> pages_;  // By the first key of their range.
  RangePageSize page_size_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
