#include "fault/process_wrapper.h"

#include <fcntl.h>

#include "shared/common/file.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/units.h"

namespace ipsecgw::fault {
namespace {

namespace fs = std::filesystem;

// The group IDs must agree with get_group_id().
constexpr std::string_view wrapper_script = R"script(#!/bin/sh -e
name=$1
shift
case $name in
  store-*) first_group=50000 ;;
  controller-*) first_group=52000 ;;
  frontend-*) first_group=54000 ;;
  node-*) first_group=56000 ;;
esac
if [ "${name%-*}" = controller ]; then
  export IPSECGW_CLOCK_OFFSET_FILE="${0%/*}/$name.clock-offset"
  truncate --size=8 "$IPSECGW_CLOCK_OFFSET_FILE"
  export LD_PRELOAD="${0%/*}/clock-offset.so"
elif [ "${name%-*}" = store ] && [ -f "${0%/*}/sync-delay.so" ]; then
  export IPSECGW_SYNC_DELAY_FILE="${0%/*}/$name.sync-delay"
  truncate --size=8 "$IPSECGW_SYNC_DELAY_FILE"
  export LD_PRELOAD="${0%/*}/sync-delay.so"
fi
group=$((first_group + ${name##*-}))
# The router cannot see the group of a socket on a machine, so each SYN carries it.
if [ -d /proc/sys/net/ipv4/conf/internal0 ]; then
  nft "table ip clients {
    chain connections {
      type filter hook output priority filter
      tcp flags & (syn | ack) == syn meta skgid $group ip id set $group
    }
  }"
fi
exec setpriv --regid=$group --keep-groups "$@"
)script";

Expected<void> copy_library(const fs::path& state_directory, const fs::path& binary_directory,
                            const std::string& name) {
  const fs::path library = binary_directory / ("../lib/ipsecgw/libipsecgw-" + name);
  if (std::error_code error; !fs::copy_file(library, state_directory / name, error)) {
    return make_error(ErrorCode::not_found, "cannot copy {}: {}", library.string(),
                      error.message());
  }
  return {};
}

Expected<void> write_durations(const fs::path& state_directory,
                               const std::vector<LocalProcess>& processes, const char* extension,
                               Duration duration) {
  for (const LocalProcess& process : processes) {
    // The process has mapped the file, so it is overwritten and not replaced.
    const fs::path path = state_directory / (process.name + extension);
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
    const std::int64_t nanoseconds = duration.count();
    if (!file.is_open() || write(file.get_value(), &nanoseconds, sizeof(nanoseconds)) < 0) {
      return make_system_error("write " + path.string());
    }
  }
  return {};
}

}  // namespace

Expected<fs::path> write_process_wrapper(const fs::path& state_directory,
                                         const fs::path& binary_directory) {
  RETURN_IF_ERROR(copy_library(state_directory, binary_directory, "clock-offset.so"));
  const fs::path path = state_directory / "wrapper";
  RETURN_IF_ERROR(write_file_atomically(path, wrapper_script, 0700));
  return path;
}

Expected<void> prepare_sync_delays(const fs::path& state_directory,
                                   const fs::path& binary_directory) {
  return copy_library(state_directory, binary_directory, "sync-delay.so");
}

gid_t get_group_id(const LocalProcess& process) {
  const std::uint64_t number = parse_count(process.name.substr(process.name.find('-') + 1)).value();
  return first_group_id + 2000 * static_cast<gid_t>(process.role) + static_cast<gid_t>(number);
}

Expected<Repair> jump_clocks(const fs::path& state_directory,
                             const std::vector<LocalProcess>& processes, Duration offset) {
  RETURN_IF_ERROR(write_durations(state_directory, processes, ".clock-offset", offset));
  return Repair([=] { return write_durations(state_directory, processes, ".clock-offset", 0s); });
}

Expected<Repair> delay_syncs(const fs::path& state_directory,
                             const std::vector<LocalProcess>& processes, Duration delay) {
  RETURN_IF_ERROR(write_durations(state_directory, processes, ".sync-delay", delay));
  return Repair([=] { return write_durations(state_directory, processes, ".sync-delay", 0s); });
}

}  // namespace ipsecgw::fault
