// Lets members that are not running compare their databases, which end at different revisions.
// Checksums cannot show that a record or its deletion is missing.
#pragma once

#include <unordered_map>

#include "proto/etcd.pb.h"
#include "proto/store_admin.pb.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

class StateHasher {
 public:
  // Takes the versions of read_database_file(), in its order.
  void add_version(const proto::etcd::KeyValue& version);

  [[nodiscard]] Revision get_revision() const { return sums_.empty() ? 0 : sums_.back().first; }
  // Sets disk.state_hashes at the last two multiples of each power of two, from compacted_revision
  // on. Two disks therefore share a revision that is about as recent as the older of them.
  void write_hashes(Revision compacted_revision, proto::StoreDisk& disk) const;

 private:
  std::unordered_map<std::string, std::uint64_t> record_hashes_;
  std::vector<std::pair<Revision, std::uint64_t>> sums_;  // Of record_hashes_, after each version.
};

// Whether, at some revision, more of disks agree on another hash than on that of disk. disks
// includes disk.
[[nodiscard]] bool is_outvoted(const proto::StoreDisk& disk,
                               const std::vector<const proto::StoreDisk*>& disks);

}  // namespace ipsecgw
