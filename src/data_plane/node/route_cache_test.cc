#include "data_plane/node/route_cache.h"

#include <gmock/gmock.h>

#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"
#include "shared/rpc/testing/memory_network.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;

constexpr IncarnationId controller_id{1, 1};

proto::RouteTableVersion make_version(Revision revision) {
  proto::RouteTableVersion version;
  version.set_vni(100);
  version.set_network_create_revision(1);
  version.set_revision(revision);
  return version;
}

std::uint16_t find_vtep_port(const SharedRoutes& routes, std::string_view address) {
  const auto* target = routes.vtep_routes->find_longest_match(IpAddress::parse(address).value());
  return target != nullptr ? target->next_hop.vtep.port : 0;
}

class RouteCacheTest : public testing::Test {
 protected:
  RouteCacheTest() {
    controller_->set_message_handler([this](const Member& /*sender*/, const auto& message) {
      known_revisions_.push_back(message.route_table_request().revision());
    });
    EXPECT_FALSE(resolve_routes(make_version(5), /*index=*/1));
    EXPECT_FALSE(resolve_routes(make_version(5), /*index=*/2));
    EXPECT_EQ(apply_update(0, 5, {{"10.2.0.0/16", 1}, {"10.2.1.0/24", 2}}), 2);
  }

  std::optional<SharedRoutes> resolve_routes(const proto::RouteTableVersion& version,
                                             TunnelIndex index = 1) {
    proto::AcquireCommand command;
    command.set_tunnel_index(index);
    *command.mutable_spec()->mutable_vtep_routes() = version;
    std::optional<SharedRoutes> routes = cache_.resolve_routes(controller_id, command);
    loop_.run_for(1ms);
    return routes;
  }

  // Port 0 removes a prefix. Returns the number of commands that the update releases.
  int apply_update(Revision base_revision, Revision revision,
                   const std::map<std::string, std::uint16_t>& vtep_ports_by_prefix) {
    proto::RouteEntries entries;
    for (const auto& [prefix, port] : vtep_ports_by_prefix) {
      proto::RouteEntry& entry = *entries.add_entries();
      *entry.mutable_prefix() = to_proto(IpPrefix::parse(prefix).value());
      if (port != 0) *entry.mutable_vtep() = to_proto(Endpoint{.port = port});
    }
    proto::RouteTableUpdate update;
    *update.mutable_version() = make_version(revision);
    update.set_base_revision(base_revision);
    update.set_entries(entries.SerializeAsString());
    return cache_.apply_update(update)[controller_id].acquires_size();
  }

  VirtualEventLoop loop_;
  MemoryNetwork network_;
  std::unique_ptr<Transport> controller_ =
      network_.create_transport(loop_, {controller_id, Role::controller});
  std::unique_ptr<Transport> node_ = network_.create_transport(loop_, {{2, 2}, Role::node});
  RouteCache cache_{loop_, *node_};
  std::vector<Revision> known_revisions_;  // Of the requests.
};

TEST_F(RouteCacheTest, TunnelsShareOneRequestAndOneTable) {
  EXPECT_EQ(resolve_routes(make_version(5), 1).value().vtep_routes,
            resolve_routes(make_version(4), 2).value().vtep_routes);
  EXPECT_THAT(known_revisions_, ElementsAre(0));
}

TEST_F(RouteCacheTest, AppliesChangesToACopy) {
  const SharedRoutes old_routes = resolve_routes(make_version(5)).value();
  EXPECT_FALSE(resolve_routes(make_version(7)));
  EXPECT_THAT(known_revisions_, ElementsAre(0, 5));

  EXPECT_EQ(apply_update(5, 7, {{"10.2.1.0/24", 0}, {"10.3.0.0/24", 3}}), 1);

  const SharedRoutes new_routes = resolve_routes(make_version(7)).value();
  EXPECT_EQ(find_vtep_port(new_routes, "10.2.1.1"), 1);
  EXPECT_EQ(find_vtep_port(new_routes, "10.3.0.1"), 3);
  EXPECT_EQ(find_vtep_port(old_routes, "10.2.1.1"), 2);
}

TEST_F(RouteCacheTest, IgnoresAnOlderTableAndChangesAfterAGap) {
  EXPECT_FALSE(resolve_routes(make_version(7)));
  EXPECT_EQ(apply_update(0, 4, {{"10.2.1.0/24", 4}}), 0);
  EXPECT_EQ(apply_update(6, 7, {{"10.2.1.0/24", 7}}), 0);
  EXPECT_EQ(find_vtep_port(resolve_routes(make_version(5)).value(), "10.2.1.1"), 2);
}

TEST_F(RouteCacheTest, DoesNotShareATableBetweenNetworksOfOneVni) {
  proto::RouteTableVersion version = make_version(5);
  version.set_network_create_revision(2);
  EXPECT_FALSE(resolve_routes(version));
}

TEST_F(RouteCacheTest, IsTheLastOwnerOfEveryTable) {
  auto held_table = resolve_routes(make_version(5)).value().vtep_routes;
  const std::weak_ptr<const IndexedRouteTable> replaced_table = held_table;
  apply_update(5, 7, {});
  const std::weak_ptr<const IndexedRouteTable> unused_table =
      resolve_routes(make_version(7)).value().vtep_routes;
  loop_.run_for(3 * RouteCache::expiry_interval);
  EXPECT_TRUE(unused_table.expired());

  held_table.reset();
  EXPECT_FALSE(replaced_table.expired());
  loop_.run_for(RouteCache::expiry_interval);
  EXPECT_TRUE(replaced_table.expired());
}

}  // namespace
}  // namespace ipsecgw
