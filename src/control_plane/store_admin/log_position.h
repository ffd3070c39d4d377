#pragma once

#include <compare>
#include <filesystem>

#include "shared/common/error.h"

namespace ipsecgw {

// The last entry of a Raft log. The order is that of Raft's elections: of several logs, the
// greatest has every committed entry that any of them has.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  [[nodiscard]] bool is_empty() const { return index == 0; }
  auto operator<=>(const LogPosition&) const = default;
};

// Reads the write-ahead log of an etcd that is not running. An absent log is empty, and a torn
// record ends it.
[[nodiscard]] Expected<LogPosition> read_log_position(const std::filesystem::path& data_directory);

}  // namespace ipsecgw
