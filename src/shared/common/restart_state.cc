#include "shared/common/restart_state.h"

#include <sys/mman.h>

#include <algorithm>
#include <filesystem>

#include "shared/common/file_descriptor.h"

namespace ipsecgw {
namespace {

constexpr const char* file_name = "ipsecgw-restart-state";
constexpr const char* input_path = "/proc/self/fd/0";

}  // namespace

Expected<void> save_restart_state(std::string_view state) {
  const FileDescriptor file(memfd_create(file_name, MFD_CLOEXEC));
  if (!file.is_open() || write(file.get_value(), state.data(), state.size()) != std::ssize(state) ||
      dup2(file.get_value(), STDIN_FILENO) < 0) {
    return make_system_error("cannot save the state for a restart");
  }
  return {};
}

Expected<std::string> take_restart_state() {
  std::error_code error;
  if (std::filesystem::read_symlink(input_path, error) !=
      fmt::format("/memfd:{} (deleted)", file_name)) {
    return "";
  }
  std::string state(std::max<off_t>(lseek(STDIN_FILENO, 0, SEEK_END), 0), '\0');
  if (pread(STDIN_FILENO, state.data(), state.size(), 0) != std::ssize(state) ||
      ftruncate(STDIN_FILENO, 0) != 0) {
    return make_system_error("cannot read the state from before the restart");
  }
  return state;
}

}  // namespace ipsecgw
