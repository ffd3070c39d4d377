#include "shared/server/connection_table.h"

#include <algorithm>

namespace ipsecgw {

std::optional<ConnectionId> ConnectionTable::assign_connection(ConnectionId id,
                                                               const std::string& client) {
  remove_connection(id);
  const Position position{clients_.try_emplace(client).first, ++last_use_number_};
  position.client->second.emplace(position.use_number, id);
  positions_.emplace(id, position);
  if (positions_.size() <= capacity_) return std::nullopt;

  const auto largest_client = std::ranges::max_element(clients_, {}, [this](const auto& entry) {
    return std::pair(entry.second.size(), last_use_number_ - entry.second.begin()->first);
  });
  const ConnectionId evicted_id = largest_client->second.begin()->second;
  remove_connection(evicted_id);
  return evicted_id;
}

void ConnectionTable::remove_connection(ConnectionId id) {
  const auto entry = positions_.extract(id);
  if (entry.empty()) return;
  const auto& [client, use_number] = entry.mapped();
  client->second.erase(use_number);
  if (client->second.empty()) clients_.erase(client);
}

std::optional<ConnectionId> ConnectionTable::find_oldest_of_smallest_client() const {
  if (clients_.empty()) return std::nullopt;
  const auto smallest_client = std::ranges::min_element(clients_, {}, [](const auto& entry) {
    return std::pair(entry.second.size(), entry.second.begin()->first);
  });
  return smallest_client->second.begin()->second;
}

}  // namespace ipsecgw
