#include "control_plane/store_admin/etcd_version.h"

#include <array>
#include <cstdio>
#include <regex>

#include "shared/common/log.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

using EtcdVersion = std::array<int, 3>;

struct VersionRange {
  EtcdVersion begin;
  EtcdVersion end;  // Exclusive.
  bool is_refused;
  std::string_view problem;
};

constexpr auto etcd_problems = std::to_array<VersionRange>({
    {{0, 0, 0}, {3, 4, 23}, true, "is too old: a full store would stop rekeys and failovers"},
    {{3, 5, 0}, {3, 5, 6}, true, "can leave members with different data after a crash"},
    {{3, 5, 6},
     {3, 5, 26},
     false,
     "does not persist the promotion of a member, so etcd 3.6 would not start on its data; upgrade "
     "to the latest 3.5 before that"},
    {{3, 6, 0}, {3, 8, 0}, false, "is untested with this release"},
    {{3, 8, 0},
     {10'000, 0, 0},
     true,
     "writes no snapshot files, from which a member reads its voters"},
});

}  // namespace

Expected<std::string> check_etcd_version(std::string_view output) {
  static const std::regex pattern(R"(^etcd Version: (\d{1,3})\.(\d{1,3})\.(\d{1,3})\b)");
  std::cmatch match;
  if (!std::regex_search(output.data(), output.data() + output.size(), match, pattern)) {
    return make_error(
        ErrorCode::failed_precondition,
        "`etcd --version` printed no version, but {}; install the package etcd-server",
        quote_text(output));
  }
  const EtcdVersion version{std::stoi(match[1]), std::stoi(match[2]), std::stoi(match[3])};
  for (const VersionRange& range : etcd_problems) {
    if (version < range.begin || version >= range.end) continue;
    const std::string message =
        fmt::format("etcd {}.{}.{} {}", version[0], version[1], version[2], range.problem);
    if (!range.is_refused) return message;
    return make_error(ErrorCode::failed_precondition,
                      "{}; install 3.4 from 3.4.23, or 3.5 from 3.5.26", message);
  }
  return "";
}

Expected<void> check_installed_etcd() {
  FILE* const pipe = popen("etcd --version 2>&1", "re");
  if (pipe == nullptr) return make_system_error("cannot run etcd");
  std::string output(1024, '\0');
  output.resize(std::fread(output.data(), 1, output.size(), pipe));
  pclose(pipe);
  ASSIGN_OR_RETURN(const std::string warning, check_etcd_version(output));
  if (!warning.empty()) log_warning("{}", warning);
  return {};
}

}  // namespace ipsecgw
