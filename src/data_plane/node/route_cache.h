// A node's copies of the route tables that tunnels share. See journal/products-of-limits.md.
#pragma once

#include <map>

#include "data_plane/node/tenant_routes.h"
#include "shared/common/event_loop.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Fetches each version of a table once for all workers. It runs on the agent's event loop, so that
// no packet thread builds or frees a table.
class RouteCache {
 public:
  using CommandsByController = std::map<IncarnationId, proto::TunnelCommands>;

  // A repeated command repeats the request for its table at most this often.
  static constexpr Duration request_interval = 50ms;
  // A table that no tunnel holds is freed, with its waiting commands, after one or two of these
  // without a command that names it.
  static constexpr Duration expiry_interval = 2s;

  // Both arguments must outlive this object.
  RouteCache(EventLoop& loop, Transport& transport)
      : loop_(loop), transport_(transport), expiry_timer_(loop) {}

  // Returns the tables that command names. If one is absent or too old, requests it from
  // controller, keeps the latest such command of each tunnel, and returns nullopt.
  [[nodiscard]] std::optional<SharedRoutes> resolve_routes(const IncarnationId& controller,
                                                           const proto::AcquireCommand& command) {
    return resolve_tables(controller, command.spec(), &command);
  }
  // As resolve_routes(), but keeps nothing, so controller must repeat its command.
  [[nodiscard]] std::optional<SharedRoutes> fetch_routes(const IncarnationId& controller,
                                                         const proto::TunnelSpec& spec) {
    return resolve_tables(controller, spec, nullptr);
  }
  // Returns the commands that waited for the table. The caller passes them to resolve_routes().
  [[nodiscard]] CommandsByController apply_update(const proto::RouteTableUpdate& update);

 private:
  using TableKey = std::tuple<Vni, NetworkUid, Revision, proto::RouteTableKind>;
  struct WaitingCommand {
    IncarnationId controller;
    proto::AcquireCommand command;
  };
  struct CachedTable {
    std::shared_ptr<const IndexedRouteTable> routes;
    Revision revision = 0;
    std::map<TunnelIndex, WaitingCommand> waiting_commands;
    TimePoint next_request_time = TimePoint::min();
    bool is_recently_named = true;
  };

  [[nodiscard]] static TableKey get_key(const proto::RouteTableVersion& version);
  // command may be null.
  [[nodiscard]] std::optional<SharedRoutes> resolve_tables(const IncarnationId& controller,
                                                           const proto::TunnelSpec& spec,
                                                           const proto::AcquireCommand* command);
  // The same for one table. Returns null if it is absent or too old.
  [[nodiscard]] std::shared_ptr<const IndexedRouteTable> resolve_table(
      const proto::RouteTableVersion& version, const IncarnationId& controller,
      const proto::AcquireCommand* command);
  void free_unused_tables();
  void free_replaced_tables();

  EventLoop& loop_;
  Transport& transport_;
  std::map<TableKey, CachedTable> tables_;
  std::vector<std::shared_ptr<const IndexedRouteTable>> replaced_tables_;
  Timer expiry_timer_;
};

}  // namespace ipsecgw
