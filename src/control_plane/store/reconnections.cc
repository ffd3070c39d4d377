#include "control_plane/store/reconnections.h"

#include <algorithm>

namespace ipsecgw {

std::optional<StoreWrite> plan_reconnection(TunnelIndex index,
                                            const proto::SessionRecord& session) {
  if (session.child_sa_count() == 0 || !session.has_peer()) return std::nullopt;
  proto::ReconnectionRecord record;
  *record.mutable_peer() = session.peer();
  const std::string key = get_table_prefix("reconnections") + format_key(index);
  return StoreWrite{key, encode_record(key, record)};
}

std::optional<StoreWrite> plan_reconnection(std::string_view key, std::string_view value) {
  const std::string prefix = get_table_prefix("sessions");
  TunnelIndex index = 0;
  proto::SessionRecord session;
  if (!key.starts_with(prefix) || !parse_key(key.substr(prefix.size()), index) ||
      decode_record(key, value, session) != RecordStatus::intact) {
    return std::nullopt;
  }
  return plan_reconnection(index, session);
}

const proto::ReconnectionRecord* find_reconnection(const ClusterState& state, TunnelIndex index) {
  const proto::ReconnectionRecord* record = state.reconnections.find_record(index);
  if (record == nullptr) return nullptr;
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(index);
  const proto::SessionRecord* session = state.sessions.find_record(index);
  const bool is_waiting = tunnel != nullptr && !tunnel->is_deleted() &&
                          !tunnel->has_remote_session() &&
                          (session == nullptr || session->child_sa_count() == 0);
  return is_waiting ? record : nullptr;
}

std::size_t count_reconnections(const ClusterState& state) {
  return std::ranges::count_if(state.reconnections.get_entries(), [&](const auto& entry) {
    return find_reconnection(state, entry.first) != nullptr;
  });
}

}  // namespace ipsecgw
