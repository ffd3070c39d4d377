#include "control_plane/bgp/testing/session_rig.h"

#include "shared/common/nested_prefixes.h"

namespace ipsecgw::bgp {

IpPrefix make_numbered_prefix(std::size_t number) {
  return make_prefix(fmt::format("10.{}.{}.0/24", number / 256, number % 256));
}

peer::BgpDevice::Config SessionRig::make_device_config() {
  return {.address = IpAddress::parse("169.254.10.2").value(),
          .gateway_address = IpAddress::parse("169.254.10.1").value(),
          .hold_time_seconds = 30};
}

SessionRig::SessionRig(std::uint64_t seed, const peer::BgpDevice::Config& config)
    : random(seed),
      device(config, random),
      policy{.local_as = gateway_as,
             .peer_as = make_device_config().as_number,
             .inside_addresses = {
                 {make_prefix("169.254.10.1").address, make_prefix("169.254.10.0/30")},
                 {make_prefix("fd00::1").address, make_prefix("fd00::/64")}}} {
  set_exports({{make_prefix("172.16.0.0/16"), {}}});
  set_import_policy(1000, std::nullopt);
  add_controller();
}

SessionRig::Controller& SessionRig::add_controller() {
  Controller& controller = controllers.emplace_back();
  controller.mirror = record;
  return controller;
}

void SessionRig::replace_controllers() {
  controllers.clear();
  add_controller();
}

void SessionRig::set_exports(std::vector<ExportedRoute> routes) {
  policy.list_exported_routes = [routes = std::move(routes)] { return routes; };
  ++policy.export_version;
}

void SessionRig::set_import_policy(std::uint32_t max_prefix_count,
                                   std::optional<IpPrefix> allowed_prefix) {
  policy.max_prefix_count = max_prefix_count;
  policy.find_rejection = [allowed_prefix](const IpPrefix& prefix) -> std::string_view {
    return allowed_prefix && !is_prefix_within(prefix, *allowed_prefix) ? "it is not allowed" : "";
  };
  ++policy.import_version;
}

peer::BgpDevice::RouteMap SessionRig::get_learned_routes() const {
  peer::BgpDevice::RouteMap routes;
  for (const auto& [prefix, route] : read_learned_routes(record)) routes[prefix] = route.path;
  return routes;
}

std::size_t SessionRig::count_events(std::string_view kind) const {
  return static_cast<std::size_t>(std::ranges::count(events, kind, &Event::kind));
}

void SessionRig::run_for(Duration duration) {
  for (const TimePoint end_time = current_time_ + duration; current_time_ < end_time;) run_step();
}

void SessionRig::send_to_gateway(ByteSpan packet) {
  Controller& controller = controllers.back();
  run_controller(controller, [&](const StepContext& context) {
    controller.session.handle_packet(context, packet, last_packet_time_);
  });
}

// A proposal is committed in the step after it was made.
void SessionRig::run_step() {
  current_time_ += step_interval;
  while (!packets_in_flight_.empty() && packets_in_flight_.begin()->first <= current_time_) {
    const auto [packet, is_to_device] =
        std::move(packets_in_flight_.extract(packets_in_flight_.begin()).mapped());
    if (is_to_device) {
      device.handle_packet(packet, current_time_);
    } else {
      send_to_gateway(packet);
    }
  }
  for (Bytes& packet : device.poll_packets(current_time_)) send_packet(std::move(packet), false);
  for (Controller& controller : controllers) {
    if (controller.is_paused) continue;
    Session& session = controller.session;
    const proto::BgpRecord* proposal = session.find_proposal();
    if (proposal != nullptr && controller.mirror.id() == record.id()) {
      record = *proposal;
      ++commit_count;
    }
    if ((proposal != nullptr || controller.follows_commits) &&
        controller.mirror.id() != record.id()) {
      controller.mirror = record;
    }
    run_controller(controller, [&](const StepContext& context) {
      std::ignore = session.send_segments(context);
      if (session.get_proposal_time(context) > current_time_) return;
      session.propose_record(context);
      std::ignore = session.send_segments(context);
    });
  }
}

void SessionRig::run_controller(Controller& controller,
                                absl::FunctionRef<void(const StepContext&)> step) {
  if (controller.is_paused) return;
  Effects effects;
  const WallTime wall_time(current_time_.time_since_epoch() + 1000h + controller.clock_offset);
  step({controller.mirror, policy, lineage, current_time_, wall_time, random, effects});
  for (const Bytes& packet : effects.packets) send_packet(sent_packets.emplace_back(packet), true);
  if (!effects.packets.empty()) last_packet_time_ = wall_time;
  std::ranges::move(effects.events, std::back_inserter(events));
}

void SessionRig::send_packet(Bytes packet, bool is_to_device) {
  if (random.generate_integer<std::uint32_t>() % 100 < loss_percent) return;
  const Duration delay = max_delay * random.generate_integer<std::uint8_t>() / 255;
  packets_in_flight_.emplace(current_time_ + delay, std::pair(std::move(packet), is_to_device));
}

}  // namespace ipsecgw::bgp
