#pragma once

#include "control_plane/store_admin/store_config.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw {

// A store that starts without a running quorum cannot know whether its disks are old, and perhaps
// no other process remembers. So each such start reserves the unknown VNIs. A helper process writes
// that record, because etcd replaces this one.
class ColdStartRecorder {
 public:
  // The process must have one thread. The helper ends when this process does.
  [[nodiscard]] static Expected<ColdStartRecorder> start(const StoreConfig& config);

  // Makes the helper write the record as soon as the local member has a quorum.
  [[nodiscard]] Expected<void> record_cold_start() const;

 private:
  explicit ColdStartRecorder(FileDescriptor pipe) : pipe_(std::move(pipe)) {}

  FileDescriptor pipe_;
};

}  // namespace ipsecgw
