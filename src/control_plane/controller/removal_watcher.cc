#include "control_plane/controller/removal_watcher.h"

#include <algorithm>

#include "shared/common/field_reader.h"

namespace ipsecgw {
namespace {

constexpr Duration role_file_poll_interval = 2s;

// Returns the list in field, unless it has an endpoint that this process does not know.
std::vector<Endpoint> read_remaining_endpoints(FieldReader& file, const char* field,
                                               const std::vector<Endpoint>& initial_endpoints) {
  const std::vector<Endpoint> endpoints = file.read_list(field, Endpoint::parse);
  const bool is_subset = std::ranges::all_of(endpoints, [&](const Endpoint& endpoint) {
    return std::ranges::count(initial_endpoints, endpoint) > 0;
  });
  return file.get_status() && is_subset ? endpoints : initial_endpoints;
}

}  // namespace

RemovalWatcher::RemovalWatcher(const ControllerConfig& config, ControllerContext& context,
                               ReplicatedStore& store)
    : timer_(context.loop) {
  timer_.start_periodic(role_file_poll_interval, [&config, &context, &store] {
    std::error_code error;
    if (!std::filesystem::is_regular_file(config.role_file, error)) return;  // A pipe would block.
    Expected<FieldReader> file = FieldReader::load_yaml_file(config.role_file);
    if (!file) return;
    context.configured_controller_count =
        read_remaining_endpoints(*file, "controllers", config.member.controllers).size();
    store.set_expected_members(
        read_remaining_endpoints(*file, "store_endpoints", config.store_endpoints));
  });
}

}  // namespace ipsecgw
