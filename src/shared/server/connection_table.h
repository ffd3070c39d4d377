#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace ipsecgw {

using ConnectionId = std::uint64_t;

// Bounds a listener's connections without ever refusing a new one: beyond the capacity, the client
// with the most connections loses its least recently used. See journal/listener-limits.md.
class ConnectionTable {
 public:
  explicit ConnectionTable(std::size_t capacity) : capacity_(capacity) {}

  // Adds the connection, or replaces its client, and makes it the most recently used. Returns
  // another connection if it has evicted one, which the caller must close.
  [[nodiscard]] std::optional<ConnectionId> assign_connection(ConnectionId id,
                                                              const std::string& client);
  // Does nothing if id is absent.
  void remove_connection(ConnectionId id);

  [[nodiscard]] std::optional<ConnectionId> find_oldest_of_smallest_client() const;

 private:
  using UseNumber = std::uint64_t;
  using Clients = std::map<std::string, std::map<UseNumber, ConnectionId>>;

  struct Position {
    Clients::iterator client;
    UseNumber use_number = 0;
  };

  std::size_t capacity_;
  UseNumber last_use_number_ = 0;
  Clients clients_;
  std::map<ConnectionId, Position> positions_;
};

}  // namespace ipsecgw
