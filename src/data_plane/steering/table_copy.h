#pragma once

#include <absl/container/btree_map.h>

#include "proto/steering.pb.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// A front end's steering table in the form of updates, so that a sibling can build the same one.
class TableCopy {
 public:
  static constexpr std::size_t max_part_size = 256U << 10U;

  // Each takes what the SteeringTable gets.
  void apply_update(const proto::SteeringUpdate& update);
  void apply_target(const proto::TunnelTarget& target);

  // Whether any stream has been complete.
  [[nodiscard]] bool is_complete() const { return complete_stream_number_ != 0; }
  // Returns the entries from position on, or from the first if the table has changed since the
  // part that named position. The update lacks the fields of its stream.
  [[nodiscard]] proto::TablePart make_part(const proto::TablePosition& position) const;

 private:
  struct Entry {
    std::string message;  // Serialized, which takes a third of the memory.
    std::uint64_t stream_number = 0;
  };

  struct NetworkEntry {
    std::string message;
    std::uint64_t stream_number = 0;
    proto::NetworkOrigin origin;
  };

  void update_placement(const proto::SteeringTunnel& update);
  void set_tunnel(proto::SteeringTunnel tunnel);

  std::uint64_t version_ = 0;
  std::uint64_t stream_number_ = 0;
  std::uint64_t complete_stream_number_ = 0;
  absl::btree_map<OwnerId, Entry> nodes_;
  absl::btree_map<Vni, NetworkEntry> networks_;
  absl::btree_map<TunnelIndex, Entry> tunnels_;
};

}  // namespace ipsecgw
