#include "load/part_barrier.h"

#include <nlohmann/json.hpp>

#include "load/concurrency.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

constexpr Duration barrier_timeout = 3min;

// Waits for the part awaited_index to create or delete the marker at path.
Expected<void> wait_for_marker(ApiClient& client, const std::string& path, bool must_exist,
                               std::uint32_t awaited_index, const std::stop_token& stop_token) {
  const auto poll_marker = [&]() -> Expected<bool> {
    const Expected<nlohmann::json> marker = client.get_resource(path);
    if (marker || marker.error().code == ErrorCode::not_found) {
      return marker.has_value() == must_exist;
    }
    return make_unexpected(marker.error());
  };
  ASSIGN_OR_RETURN(const bool is_done,
                   wait_until(stop_token, Clock::now() + barrier_timeout, poll_marker));
  if (is_done) return {};
  return make_error(ErrorCode::unavailable, "part {} did not {} {} within {}", awaited_index + 1,
                    must_exist ? "create" : "delete", path, format_duration(barrier_timeout));
}

}  // namespace

Expected<void> PartBarrier::wait_for_all_parts(std::string_view name,
                                               const std::stop_token& stop_token) const {
  if (part_.count == 1) return {};
  const auto get_name = [&](std::uint32_t index) {
    return fmt::format("load-{:x}-{}-{}", run_id_, name, index + 1);
  };
  const auto get_path = [&](std::uint32_t index) { return "/v1/tenants/" + get_name(index); };
  // One client keeps to one controller, and so reads its own writes.
  ASSIGN_OR_RETURN(const std::unique_ptr<ApiClient> client, ApiClient::create(config_));

  if (!is_first_part()) {
    RETURN_IF_ERROR(client->post_resource("/v1/tenants", {{"name", get_name(part_.index)}}));
    Expected<void> status = wait_for_marker(*client, get_path(part_.index), /*must_exist=*/false,
                                            /*awaited_index=*/0, stop_token);
    if (!status) RETURN_IF_ERROR(client->delete_resource(get_path(part_.index)));
    return status;
  }
  for (std::uint32_t index = 1; index < part_.count; ++index) {
    RETURN_IF_ERROR(
        wait_for_marker(*client, get_path(index), /*must_exist=*/true, index, stop_token));
  }
  for (std::uint32_t index = 1; index < part_.count; ++index) {
    RETURN_IF_ERROR(client->delete_resource(get_path(index)));
  }
  return {};
}

}  // namespace ipsecgw::load
