// Deletes the connection logs' chunks that have expired, or that exceed their share of the store.
#pragma once

#include <deque>

#include "control_plane/connection_log/log_chunks.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// It works on the controller that holds shard 0. Above the budget, the largest logs are cut to one
// size, so a busy tenant does not shorten the log of a quiet one.
class ConnectionLogTrimmer {
 public:
  static constexpr std::uint64_t default_budget_byte_count = 256U << 20U;
  static constexpr Duration check_interval = 1min;
  // A log is trimmed for its age at most this often.
  static constexpr Duration expiry_delay = 1h;

  explicit ConnectionLogTrimmer(ControllerContext& context,
                                std::uint64_t budget_byte_count = default_budget_byte_count);

 private:
  void select_logs();
  [[nodiscard]] std::uint64_t compute_max_log_size() const;
  [[nodiscard]] bool is_tenant_deleted(const proto::ConnectionLogRecord& log) const;
  void start_next_log();
  void read_next_chunk();
  void handle_chunk(const Expected<StoredLogChunk>& stored);
  void delete_chunks();

  ControllerContext& context_;
  const std::uint64_t budget_byte_count_;
  std::uint64_t max_log_size_ = 0;
  std::deque<std::string> log_keys_;  // The first is being trimmed.
  // That log before and after the deletion of the chunks that have been read.
  proto::ConnectionLogRecord original_;
  proto::ConnectionLogRecord trimmed_;
  Timer timer_{context_.loop};
  CallbackScope scope_;
};

}  // namespace ipsecgw
