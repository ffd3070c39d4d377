#pragma once

#include <filesystem>
#include <memory>

#include "data_plane/steering/vni_history.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Keeps a VniHistory on the disk. A slow or failed disk must not stop a front end, so writes run on
// a background thread, and errors are only logged.
class VniHistoryFile {
 public:
  static constexpr Duration retry_delay = 10s;

  VniHistoryFile(EventLoop& loop, std::filesystem::path path);

  // Returns an empty history if the file is absent or unreadable.
  [[nodiscard]] VniHistory read_history() const;
  // Starts a write unless the file has history's version. history must outlive the loop's last
  // task.
  void save_history(const VniHistory& history);
  // Returns once the file has history's version, or the write has failed.
  void flush_history(const VniHistory& history);

 private:
  struct Writer;

  EventLoop& loop_;
  std::shared_ptr<Writer> writer_;
  std::uint64_t saved_version_ = 0;
  bool is_writing_ = false;
  TimePoint retry_time_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
