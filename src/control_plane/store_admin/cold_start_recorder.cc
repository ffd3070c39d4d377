#include "control_plane/store_admin/cold_start_recorder.h"

#include <thread>

#include "control_plane/store/etcd_connection.h"
#include "control_plane/store/unknown_vnis.h"
#include "control_plane/store_admin/data_directory.h"
#include "control_plane/store_admin/etcd_command.h"
#include "control_plane/store_admin/key_range.h"
#include "control_plane/store_admin/learner_join.h"
#include "control_plane/store_admin/peer_probe.h"
#include "control_plane/store_admin/repair_generation.h"
#include "control_plane/store_admin/space_repair.h"
#include "shared/common/process.h"

namespace ipsecgw {
namespace {

constexpr Duration record_retry_interval = 10ms;
// The other starting members need this one's vote for their own writes. One that is slower waits
// until this one runs again, and its own restart then costs an election.
// etcd's start takes about 30 ms for each megabyte, and the members differ by up to a tenth.
Duration get_private_etcd_stop_delay(const StoreConfig& config) {
  std::error_code error;
  const auto byte_count =
      std::filesystem::file_size(DataDirectory(config.data_directory).get_database_path(), error);
  return 250ms + (error ? 0 : static_cast<std::int64_t>(byte_count / 1'000'000)) * 3ms;
}

Expected<void> write_cold_start(StoreClient& client, const Endpoint& endpoint,
                                std::uint32_t min_generation) {
  RETURN_IF_ERROR(client.check_quorum(endpoint));
  proto::etcd::TxnRequest request;
  const auto [key, value] = encode_unknown_vnis_record();
  add_put_operation(request, key, value);
  auto response = client.call_method(endpoint, etcd_methods::txn, request);
  if (!response && is_store_full_error(response.error())) {
    // The alarm survives a restart, and refuses the put even without a quota.
    RETURN_IF_ERROR(clear_space_alarms(client, endpoint));
    response = client.call_method(endpoint, etcd_methods::txn, request);
  }
  RETURN_IF_ERROR(response);
  if (min_generation > 0) RETURN_IF_ERROR(raise_store_generation(client, endpoint, min_generation));
  return {};
}

}  // namespace

Expected<void> record_cold_start(const StoreConfig& config, std::uint32_t min_generation,
                                 const Task& before_stop) {
  ASSIGN_OR_RETURN(const Endpoint endpoint, find_private_endpoint());
  StoreConfig private_config = config;
  private_config.metrics_endpoint.reset();  // It would report the member as healthy.
  StoreClient client(config.tls.credentials);
  for (ChildProcess etcd(make_etcd_command(
           private_config,
           {"--listen-client-urls=" + format_store_url(endpoint), no_quota_option}));
       etcd.is_running(); std::this_thread::sleep_for(record_retry_interval)) {
    if (!write_cold_start(client, endpoint, min_generation)) continue;
    // After an interrupted join. Otherwise no learner is promoted while this member leads, because
    // a follower forwards that request to the leader's URL.
    if (!set_peer_url(config, client, endpoint)) continue;
    std::this_thread::sleep_for(get_private_etcd_stop_delay(config));
    before_stop();
    return {};
  }
  return make_error(ErrorCode::internal, "etcd has ended before it had a quorum");
}

}  // namespace ipsecgw
