#include "scenario/event_reader.h"

#include <map>

#include "scenario/field_parsers.h"

namespace ipsecgw::scenario {
namespace {

constexpr IntegerParser<std::uint32_t> parse_positive_count{1, max_tunnel_count};

Expected<std::optional<ProcessRole>> parse_role(std::string_view text) {
  const std::vector<std::string_view> names{"store", "controller", "frontend", "node", "any"};
  ASSIGN_OR_RETURN(const std::size_t index, parse_choice(text, names));
  return names[index] == "any" ? std::nullopt : std::optional(static_cast<ProcessRole>(index));
}

Expected<Duration> parse_signed_duration(std::string_view text) {
  if (text.starts_with('-')) return DurationParser{}(text.substr(1)).map(std::negate());
  return DurationParser{}(text.substr(text.starts_with('+') ? 1 : 0));
}

// Reads the fields that actions have in common.
struct ActionFields {
  FieldReader& reader;
  const std::vector<TunnelGroup>& groups;
  std::string name;  // Of the event.

  [[nodiscard]] Selection read_selection(const EnumParser<Selection>& parser = {
                                             {"random", "busiest", "previous"}}) const {
    const Selection selection = reader.read_optional("select", parser).value_or(Selection::random);
    if (selection == Selection::previous && !reader.has_field("after")) {
      reader.reject_field("select", "'previous' requires the field after");
    }
    return selection;
  }

  [[nodiscard]] TunnelSelector read_tunnels() const {
    TunnelSelector selector{
        .group_index = reader.read_optional("group", make_reference_parser(groups, "group")),
        .selection = read_selection(),
        .count = reader.read_optional("count", parse_positive_count)};
    if (selector.selection == Selection::busiest) selector.count = selector.count.value_or(1);
    return selector;
  }

  [[nodiscard]] ProcessSelector read_nodes() const {
    if (reader.has_field("process")) return {reader.read_required("process", parse_string)};
    return {.selection = read_selection(),
            .count = reader.read_optional("count", parse_positive_count)};
  }

  [[nodiscard]] ProcessSelector read_processes() const {
    ProcessSelector selector{.name = reader.read_optional("process", parse_string),
                             .includes_failure_domain = read_flag("whole_domain")};
    if (selector.name) return selector;
    selector.selection =
        read_selection({{"random", "busiest", "previous", "leader", "all", "quorum", "stopped"}});
    selector.count = reader.read_optional("count", parse_positive_count);
    if (selector.selection == Selection::previous) return selector;
    selector.role = reader.read_optional("role", parse_role).value_or(ProcessRole::node);
    if (selector.selection == Selection::busiest && selector.role != ProcessRole::node) {
      reader.reject_field("select", "'busiest' requires the role node");
    }
    if (selector.selection == Selection::leader && selector.role != ProcessRole::controller &&
        selector.role != ProcessRole::store) {
      reader.reject_field("select", "'leader' requires the role controller or store");
    }
    if (selector.selection == Selection::quorum &&
        (selector.role != ProcessRole::store || selector.count)) {
      reader.reject_field("select", "'quorum' requires the role store, and no count");
    }
    selector.witnessed_node = reader.read_optional("witness_of", parse_string);
    if (selector.witnessed_node && selector.role != ProcessRole::node) {
      reader.reject_field("witness_of", "requires the role node");
    }
    return selector;
  }

  template <typename Effect>
  [[nodiscard]] InjectFault read_fault(Effect effect) const {
    InjectFault fault{name, read_processes(), std::move(effect),
                      reader.read_optional("duration", DurationParser{}),
                      reader.read_optional("probed_tunnels", parse_positive_count)};
    if (!fault.duration && !fault.stops_processes() && !std::is_same_v<Effect, DelaySyncs>) {
      reader.reject_field("duration", "is required");
    }
    return fault;
  }

  [[nodiscard]] bool read_flag(std::string_view name) const {
    return reader.read_optional(name, parse_boolean).value_or(false);
  }
};

template <typename T>
Action read_tunnel_action(const ActionFields& fields) {
  return T{fields.read_tunnels()};
}

Action read_drain(const ActionFields& fields) {
  DrainNodes drain{fields.read_nodes(),
                   fields.reader.read_optional("wait", parse_boolean).value_or(true)};
  drain.timeout =
      fields.reader.read_optional("timeout", DurationParser{1s}).value_or(drain.timeout);
  return drain;
}

Action read_restart(const ActionFields& fields) {
  return RestartProcesses{fields.read_processes(), fields.read_flag("wait"),
                          fields.reader.read_optional("probed_tunnels", parse_positive_count)};
}

template <typename T>
Action read_handshake_action(const ActionFields& fields) {
  return T{fields.read_tunnels(), fields.reader.read_optional("rate", parse_positive_count)};
}

Action read_crash(const ActionFields& fields) {
  return CrashCluster{
      fields.reader.read_optional("timeout", DurationParser{1s}).value_or(CrashCluster().timeout)};
}

template <typename T>
Action read_measurement_action(const ActionFields& fields) {
  return T{fields.reader.read_required("duration", DurationParser{100ms})};
}

Action read_undrain(const ActionFields& fields) { return UndrainNodes{fields.read_nodes()}; }

template <typename T>
Action read_process_action(const ActionFields& fields) {
  return T{fields.read_processes()};
}

Action read_set_load(const ActionFields& fields) {
  return SetLoad{fields.read_tunnels(), fields.reader.read_required("factor", NumberParser{1000})};
}

Action read_close(const ActionFields& fields) {
  return CloseTunnels{fields.read_tunnels(), fields.read_flag("delete")};
}

Action read_move(const ActionFields& fields) {
  return MoveTunnels{fields.read_tunnels(), fields.reader.read_optional("to", parse_string),
                     fields.read_flag("with_rekey")};
}

Action read_rekey(const ActionFields& fields) {
  const auto sa_kind = fields.reader.read_optional("sa", EnumParser<SaKind>{{"child", "ike"}});
  return RekeyTunnels{fields.read_tunnels(), sa_kind.value_or(SaKind::child)};
}

Action read_probe(const ActionFields& fields) {
  return ProbeTunnels{fields.read_tunnels(),
                      fields.reader.read_optional("duration", DurationParser{}).value_or(0s)};
}

Action read_sequence_jump(const ActionFields& fields) {
  return JumpSequenceNumbers{fields.read_tunnels(),
                             fields.reader.read_required("to", IntegerParser<std::uint64_t>{1})};
}

Action read_forge(const ActionFields& fields) {
  return ForgePackets{fields.read_tunnels(),
                      fields.reader.read_required("factor", NumberParser{1000}),
                      fields.read_flag("spoof_peer")};
}

Action read_flood(const ActionFields& fields) {
  FieldReader& reader = fields.reader;
  FloodTunnel flood{fields.read_tunnels(), reader.read_required("factor", NumberParser{1000}),
                    reader.read_required("duration", DurationParser{1ms})};
  if (flood.factor == 0) reader.reject_field("factor", "must be above 0");
  if (flood.tunnels.count > 1) reader.reject_field("count", "must be 1");
  flood.tunnels.count = 1;
  flood.packet_size = reader.read_optional("size", IntegerParser<std::size_t>{40, 1400})
                          .value_or(flood.packet_size);
  flood.thread_count =
      reader.read_optional("threads", IntegerParser<unsigned>{1, 64}).value_or(flood.thread_count);
  return flood;
}

Action read_add(const ActionFields& fields) {
  return AddNodes{
      fields.reader.read_optional("count", IntegerParser<std::uint32_t>{1, 1000}).value_or(1)};
}

Action read_elect(const ActionFields& fields) {
  return ElectLeader{fields.reader.read_required("process", parse_string)};
}

template <typename Effect>
Action read_signal_fault(const ActionFields& fields) {
  return fields.read_fault(Effect{});
}

Action read_link_action(const ActionFields& fields, const fault::Impairment& impairment) {
  const auto read_peers = [&](FieldReader& reader) {
    return ActionFields{reader, fields.groups}.read_processes();
  };
  const ProcessSelector all_processes{.role = std::nullopt, .selection = Selection::all};
  return fields.read_fault(
      FailLinks{fields.reader.read_optional("peers", read_peers).value_or(all_processes),
                read_link_fault(fields.reader, impairment)});
}

Action read_partition(const ActionFields& fields) {
  return read_link_action(fields, {.loss_ratio = 1});
}

Action read_impair(const ActionFields& fields) {
  return read_link_action(fields, read_impairment(fields.reader));
}

Action read_jump_clock(const ActionFields& fields) {
  const Duration offset = fields.reader.read_required("offset", parse_signed_duration);
  InjectFault fault = fields.read_fault(JumpClock{offset});
  if (fault.processes.role != ProcessRole::controller || fault.processes.includes_failure_domain) {
    fields.reader.reject_field("role", "must be controller, without process or whole_domain");
  }
  return fault;
}

Action read_delay_syncs(const ActionFields& fields) {
  const Duration delay = fields.reader.read_required("sync_time", DurationParser{1ms, 1min});
  InjectFault fault = fields.read_fault(DelaySyncs{delay});
  if (fault.processes.role != ProcessRole::store || fault.processes.includes_failure_domain) {
    fields.reader.reject_field("role", "must be store, without process or whole_domain");
  }
  return fault;
}

template <typename T>
Action read_empty_action(const ActionFields& /*fields*/) {
  return T{};
}

Action read_starve(const ActionFields& fields) {
  const auto count = fields.reader.read_optional("competitors", IntegerParser<unsigned>{0, 256});
  return fields.read_fault(Starve{count.value_or(0)});
}

Action read_expect_fault(const ActionFields& fields) {
  FieldReader& reader = fields.reader;
  ExpectFault fault{.name = fields.name,
                    .node_name = reader.read_optional("node", parse_string),
                    .watched_endpoint = reader.read_optional("watch", Endpoint::parse)};
  if (!fault.node_name)
    fault.probed_tunnel_count = reader.read_optional("count", parse_positive_count);
  if (fault.watched_endpoint)
    fault.timeout = reader.read_optional("timeout", DurationParser{}).value_or(1min);
  return fault;
}

Action read_chaos(const ActionFields& fields);

struct ActionSyntax {
  std::string_view name;
  Action (*read_action)(const ActionFields&);
};

constexpr auto action_syntaxes = std::to_array<ActionSyntax>({
    {"set_load", read_set_load},
    {"shuffle_load", read_tunnel_action<ShuffleLoad>},
    {"open", read_handshake_action<OpenTunnels>},
    {"close", read_close},
    {"move", read_move},
    {"rekey", read_rekey},
    {"restart_peer", read_handshake_action<RestartPeers>},
    {"rebind_nat", read_tunnel_action<RebindNats>},
    {"jump_sequence", read_sequence_jump},
    {"probe", read_probe},
    {"replay", read_tunnel_action<ReplayPackets>},
    {"forge", read_forge},
    {"flood", read_flood},
    {"add", read_add},
    {"drain", read_drain},
    {"undrain", read_undrain},
    {"kill", read_signal_fault<Kill>},
    {"restart", read_restart},
    {"pause", read_signal_fault<Pause>},
    {"resume", read_process_action<ResumeProcesses>},
    {"elect", read_elect},
    {"partition", read_partition},
    {"impair", read_impair},
    {"jump_clock", read_jump_clock},
    {"slow_disk", read_delay_syncs},
    {"starve", read_starve},
    {"expect_fault", read_expect_fault},
    {"chaos", read_chaos},
    {"measure_recovery", read_empty_action<MeasureRecovery>},
    {"expect_traffic", read_empty_action<ExpectTraffic>},
    {"expect_frontends", read_empty_action<ExpectFrontends>},
    {"expect_witnesses", read_empty_action<ExpectWitnesses>},
    {"expect_refusal", read_empty_action<ExpectRefusal>},
    {"expect_convergence", read_empty_action<ExpectConvergence>},
    {"crash", read_crash},
    {"change", read_empty_action<ChangeConfiguration>},
    {"measure_controllers", read_measurement_action<MeasureControllers>},
    {"measure_store_writes", read_measurement_action<MeasureStoreWrites>},
    {"replace_route", read_tunnel_action<ReplaceRoutes>},
    {"expect_routes", read_empty_action<ExpectRoutes>},
    {"measure_lists", read_empty_action<MeasureLists>},
});

Expected<std::size_t> parse_action_index(std::string_view text) {
  std::vector<std::string_view> names(action_syntaxes.size());
  std::ranges::transform(action_syntaxes, names.begin(), &ActionSyntax::name);
  return parse_choice(text, names);
}

// Returns the name and the action.
std::pair<std::string, Action> read_named_action(FieldReader& reader,
                                                 const std::vector<TunnelGroup>& groups) {
  const ActionSyntax& syntax =
      action_syntaxes.at(reader.read_required("action", parse_action_index));
  const std::string name =
      reader.read_optional("name", parse_string).value_or(std::string(syntax.name));
  return {name, syntax.read_action({reader, groups, name})};
}

Action read_chaos(const ActionFields& fields) {
  const auto read_listed_fault = [&](FieldReader& reader) -> Expected<InjectFault> {
    const Action action = read_named_action(reader, fields.groups).second;
    const auto* fault = std::get_if<InjectFault>(&action);
    if (fault == nullptr) {
      return make_field_error(
          ErrorCode::invalid_argument, "action",
          "expected kill, pause, partition, impair, jump_clock, slow_disk or starve");
    }
    if (!fault->duration) reader.reject_field("duration", "is required");
    return *fault;
  };
  FieldReader& reader = fields.reader;
  return RunChaos{reader.read_list("faults", read_listed_fault),
                  reader.read_optional("overlap_every", parse_positive_count),
                  reader.read_optional("moves", IntegerParser<std::uint32_t>{0, 128}).value_or(0),
                  reader.read_optional_list("spare", parse_string)};
}

Trigger read_trigger(FieldReader& reader, Duration scenario_duration,
                     const std::vector<Event>& earlier_events,
                     std::span<const std::string_view> figure_names) {
  const bool is_timed = reader.has_field("at");
  if (is_timed == (reader.has_field("after") || reader.has_field("when"))) {
    reader.reject_field("at", is_timed ? "cannot be combined with after or when"
                                       : "is required unless the event has after or when");
  }
  const DurationParser parse_offset{0s, scenario_duration};
  if (is_timed) return {.delay = reader.read_required("at", parse_offset)};
  return {reader.read_optional("after", make_reference_parser(earlier_events, "earlier event")),
          read_figure_bounds(reader, "when", figure_names),
          reader.read_optional("delay", parse_offset).value_or(0s)};
}

// ending_names has the field `until` of the events that have it, by index. It may name a later
// event.
void resolve_ending_events(FieldReader& reader,
                           const std::map<std::size_t, std::string>& ending_names,
                           std::vector<Event>& events) {
  for (const auto& [index, name] : ending_names) {
    const std::string field = fmt::format("events[{}].until", index);
    const Expected<std::size_t> ending_index = make_reference_parser(events, "event")(name);
    if (!ending_index) return reader.reject_field(field, ending_index.error().message);
    // Two such events could wait for each other.
    for (std::optional<std::size_t> step = *ending_index; step;
         step = events[*step].trigger.previous_event_index) {
      if (!ending_names.contains(*step)) continue;
      return reader.reject_field(field, "names an event that has `until`, or follows one that has");
    }
    events[index].ending_event_index = *ending_index;
  }
}

}  // namespace

std::vector<Event> read_events(FieldReader& reader, const Scenario& scenario,
                               std::span<const std::string_view> figure_names) {
  std::vector<Event> earlier_events;
  std::map<std::size_t, std::string> ending_names;
  std::vector<Event> events = reader.read_optional_list("events", [&](FieldReader& event_reader) {
    auto [name, action] = read_named_action(event_reader, scenario.groups);
    const auto interval = event_reader.read_optional("every", DurationParser{1ms});
    const auto repeat_count = event_reader.read_optional("repeat", parse_positive_count);
    if (const auto ending_name = event_reader.read_optional("until", parse_string)) {
      if (!interval || repeat_count)
        event_reader.reject_field("until", "requires every, and no repeat");
      ending_names[earlier_events.size()] = *ending_name;
    }
    const bool is_fault =
        std::holds_alternative<InjectFault>(action) || std::holds_alternative<ExpectFault>(action);
    earlier_events.push_back(
        {.name = std::move(name),
         .trigger = read_trigger(event_reader, scenario.duration, earlier_events, figure_names),
         .repeat_count = interval ? repeat_count : repeat_count.value_or(1),
         .repeat_interval = interval.value_or(0s),
         .action = std::move(action),
         .max_interruption =
             is_fault ? event_reader.read_optional("max_interruption", DurationParser{0s})
                      : std::nullopt});
    return earlier_events.back();
  });
  if (reader.get_status()) resolve_ending_events(reader, ending_names, events);
  return events;
}

fault::Impairment read_impairment(FieldReader& reader) {
  return {reader.read_optional("loss", parse_ratio).value_or(0),
          reader.read_optional("duplication", parse_ratio).value_or(0),
          reader.read_optional("reordering", parse_ratio).value_or(0),
          reader.read_optional("reordering_delay", DurationParser{0s, 1s}).value_or(2ms)};
}

fault::LinkFault read_link_fault(FieldReader& reader, const fault::Impairment& impairment) {
  const EnumParser<fault::LinkDirection> parse_direction{{"both", "send", "receive"}};
  const EnumParser<fault::LinkTraffic> parse_traffic{{"all", "data", "control"}};
  return {reader.read_optional("direction", parse_direction).value_or(fault::LinkDirection::both),
          reader.read_optional("traffic", parse_traffic).value_or(fault::LinkTraffic::all),
          impairment};
}

}  // namespace ipsecgw::scenario
