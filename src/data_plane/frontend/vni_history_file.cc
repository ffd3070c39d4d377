#include "data_plane/frontend/vni_history_file.h"

#include <mutex>

#include "shared/common/file.h"
#include "shared/common/log.h"

namespace ipsecgw {

// Shared with the background thread.
struct VniHistoryFile::Writer {
  // Never replaces a later version. Returns the version that the file then has.
  std::uint64_t write_state(const std::string& state, std::uint64_t version) {
    const std::lock_guard lock(mutex);
    if (version <= written_version) return written_version;
    const Expected<void> status = create_private_directory(path.parent_path()).and_then([&] {
      return write_file_atomically(path, state);
    });
    if (status) return written_version = version;
    log_error("a restart would forget the tenants of VNIs; check state_directory: {}",
              status.error().message);
    return written_version;
  }

  std::filesystem::path path;
  std::mutex mutex;
  std::uint64_t written_version = 0;
};

VniHistoryFile::VniHistoryFile(EventLoop& loop, std::filesystem::path path)
    : loop_(loop), writer_(std::make_shared<Writer>()) {
  writer_->path = std::move(path);
}

VniHistory VniHistoryFile::read_history() const {
  constexpr std::size_t max_file_size = std::size_t{1} << 30U;
  if (std::error_code error; !std::filesystem::exists(writer_->path, error) && !error) {
    return VniHistory();
  }
  Expected<VniHistory> history =
      read_binary_file(writer_->path, max_file_size).and_then(VniHistory::parse_stored_state);
  if (history) return std::move(*history);
  log_error("the tenants of VNIs in {} are forgotten: {}", writer_->path.string(),
            history.error().message);
  return VniHistory();
}

void VniHistoryFile::save_history(const VniHistory& history) {
  const std::uint64_t version = history.get_version();
  if (is_writing_ || version == saved_version_ || loop_.get_time() < retry_time_) return;
  is_writing_ = true;
  const auto written_version = std::make_shared<std::uint64_t>();
  loop_.post_background_task(
      [writer = writer_, state = history.export_state(), version, written_version] {
        *written_version = writer->write_state(state, version);
      },
      scope_.bind_callback([this, &history, version, written_version] {
        is_writing_ = false;
        saved_version_ = *written_version;
        if (saved_version_ < version) retry_time_ = loop_.get_time() + retry_delay;
        save_history(history);
      }));
}

void VniHistoryFile::flush_history(const VniHistory& history) {
  saved_version_ = writer_->write_state(history.export_state(), history.get_version());
}

}  // namespace ipsecgw
