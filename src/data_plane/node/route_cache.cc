#include "data_plane/node/route_cache.h"

#include <google/protobuf/arena.h>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Returns null if update.entries is malformed. base may be null if update has the whole table.
std::shared_ptr<const IndexedRouteTable> build_table(const RouteTable* base,
                                                     const proto::RouteTableUpdate& update) {
  google::protobuf::Arena arena;
  auto* changes = google::protobuf::Arena::CreateMessage<proto::RouteEntries>(&arena);
  if (!changes->ParseFromString(update.entries())) return nullptr;
  RouteTable table = update.base_revision() != 0 ? *base : RouteTable();
  for (const proto::RouteEntry& entry : changes->entries()) {
    RouteTarget target;
    target.tunnel_indexes.assign(entry.tunnel_indexes().begin(), entry.tunnel_indexes().end());
    target.is_shared = entry.is_shared();
    if (entry.has_vtep()) {
      target.next_hop = {to_endpoint(entry.vtep()), to_mac_address(entry.router_mac())};
    }
    if (target.is_empty()) {
      table.erase_prefix(to_ip_prefix(entry.prefix()));
    } else {
      table.insert_prefix(to_ip_prefix(entry.prefix()), std::move(target));
    }
  }
  return std::make_shared<IndexedRouteTable>(std::move(table));
}

// A worker gets a table only from the cache, so a result of false stays valid.
bool is_held_by_worker(const std::shared_ptr<const IndexedRouteTable>& table) {
  return table.use_count() > 1;
}

}  // namespace

std::optional<SharedRoutes> RouteCache::resolve_tables(const IncarnationId& controller,
                                                       const proto::TunnelSpec& spec,
                                                       const proto::AcquireCommand* command) {
  SharedRoutes routes;
  if (spec.has_vtep_routes()) {
    routes.vtep_routes = resolve_table(spec.vtep_routes(), controller, command);
    if (!routes.vtep_routes) return std::nullopt;
  }
  if (spec.has_tunnel_routes()) {
    routes.tunnel_routes = resolve_table(spec.tunnel_routes(), controller, command);
    if (!routes.tunnel_routes) return std::nullopt;
  }
  return routes;
}

RouteCache::CommandsByController RouteCache::apply_update(const proto::RouteTableUpdate& update) {
  const auto entry = tables_.find(get_key(update.version()));
  if (entry == tables_.end()) return {};
  CachedTable& table = entry->second;
  if (update.base_revision() > table.revision || update.version().revision() <= table.revision) {
    return {};
  }
  std::shared_ptr<const IndexedRouteTable> routes = build_table(table.routes.get(), update);
  if (!routes) return {};
  replaced_tables_.push_back(std::exchange(table.routes, std::move(routes)));
  free_replaced_tables();
  table.revision = update.version().revision();
  table.next_request_time = TimePoint::min();

  CommandsByController commands;
  for (auto& [index, waiting] : std::exchange(table.waiting_commands, {})) {
    *commands[waiting.controller].add_acquires() = std::move(waiting.command);
  }
  return commands;
}

RouteCache::TableKey RouteCache::get_key(const proto::RouteTableVersion& version) {
  return {version.vni(), version.network_uid(), version.network_create_revision(), version.kind()};
}

std::shared_ptr<const IndexedRouteTable> RouteCache::resolve_table(
    const proto::RouteTableVersion& version, const IncarnationId& controller,
    const proto::AcquireCommand* command) {
  if (!expiry_timer_.is_pending()) {
    expiry_timer_.start_periodic(expiry_interval, [this] { free_unused_tables(); });
  }
  CachedTable& table = tables_[get_key(version)];
  table.is_recently_named = true;
  if (table.revision >= version.revision()) return table.routes;

  if (command != nullptr) table.waiting_commands[command->tunnel_index()] = {controller, *command};
  if (loop_.get_time() >= table.next_request_time) {
    table.next_request_time = loop_.get_time() + request_interval;
    proto::ControlMessage message;
    proto::RouteTableVersion& known_version = *message.mutable_route_table_request() = version;
    known_version.set_revision(table.revision);
    transport_.send_message(controller, std::move(message));
  }
  return nullptr;
}

void RouteCache::free_unused_tables() {
  std::erase_if(tables_, [](const auto& entry) {
    return !entry.second.is_recently_named && !is_held_by_worker(entry.second.routes);
  });
  for (auto& [key, table] : tables_) {
    // A controller that still needs a waiting command would have repeated it.
    if (!std::exchange(table.is_recently_named, false)) table.waiting_commands.clear();
  }
  free_replaced_tables();
  if (tables_.empty() && replaced_tables_.empty()) expiry_timer_.cancel();
}

void RouteCache::free_replaced_tables() {
  std::erase_if(replaced_tables_, std::not_fn(is_held_by_worker));
}

}  // namespace ipsecgw
