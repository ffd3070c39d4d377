#include "control_plane/membership/node_directives.h"

#include <set>

#include "control_plane/membership/node_records.h"

namespace ipsecgw {

void set_ledger_keys(const MasterKey& master_key, proto::NodeDirective& directive) {
  constexpr std::string_view purpose = "ledger";
  const SecretBytes current_key = master_key.derive_key(purpose);
  directive.set_ledger_key(current_key.data(), current_key.size());
  for (const SecretBytes& key : master_key.derive_keys(purpose)) {
    if (key != current_key) directive.add_other_ledger_keys(key.data(), key.size());
  }
}

NodeDirectives::NodeDirectives(ControllerContext& context, const MemberReports& reports)
    : context_(context),
      reports_(reports),
      start_revision_(context.state.get_revision()),
      broadcast_revision_(start_revision_),
      broadcast_timer_(context.loop),
      node_subscription_(context.state.nodes.add_listener(
          std::bind_front(&NodeDirectives::handle_node_change, this))),
      frontend_subscription_(
          context.state.frontends.add_listener([this](const auto&...) { schedule_broadcast(); })),
      key_subscription_(
          context.state.cluster.add_listener([this](const auto&...) { schedule_broadcast(); })) {
  // The last status of a node that the autoscaler has stopped must not admit it again.
  settings_subscription_ = context.state.node_settings.add_listener(
      [this](const std::string& name, const auto* previous, const auto* /*current*/) {
        if (previous != nullptr &&
            previous->record.scaling_phase() == proto::SCALING_PHASE_STOPPING)
          name_revisions_[name] = context_.state.get_revision();
      });
}

void NodeDirectives::answer_status(const proto::NodeStatus& status) {
  const IncarnationId incarnation = to_incarnation_id(status.node().incarnation());
  const OwnerId owner = to_owner_id(status.owner());
  const NodeEntry* entry = context_.state.nodes.find_entry(owner);
  const bool is_current =
      entry == nullptr
          ? is_newer_than_name_change(status)
          : status.directive_revision() >= std::max(entry->mod_revision, broadcast_revision_) &&
                (witness_directory_id_ == 0 ||
                 status.witness_directory_id() == witness_directory_id_) &&
                find_obsolete_owners(incarnation).empty() &&
                !is_reported_by_joining_frontend(owner);
  if (!is_current) send_directive(incarnation, owner);
}

void NodeDirectives::set_witness_directory(const proto::WitnessDirectory& directory) {
  std::string serialized = directory.SerializeAsString();
  if (serialized == witness_directory_) return;
  witness_directory_ = std::move(serialized);
  witness_directory_id_ = std::hash<std::string>()(witness_directory_) | 1U;
  std::set<IncarnationId> candidates;
  for (const proto::WitnessCandidate& candidate : directory.candidates()) {
    candidates.insert(to_incarnation_id(candidate.witness().incarnation()));
  }
  const auto is_listed = [&](const proto::Witness* witness) {
    return candidates.contains(to_incarnation_id(witness->incarnation()));
  };
  for (const auto& [owner, entry] : context_.state.nodes.get_entries()) {
    if (is_live(entry.record) &&
        !std::ranges::all_of(get_required_witnesses(entry.record), is_listed)) {
      send_directive(get_incarnation(entry.record), owner);
    }
  }
}

void NodeDirectives::request_port_probes(const IncarnationId& node) {
  const auto* report = reports_.nodes.find_report(node);
  if (report == nullptr) return;
  const auto* record = context_.state.nodes.find_record(to_owner_id(report->status.owner()));
  if (record == nullptr) return;
  proto::ControlMessage message;
  *message.mutable_port_probe_request()->mutable_owner() = report->status.owner();
  *message.mutable_port_probe_request()->mutable_endpoint() = record->node().witness_endpoint();
  for (const proto::Witness& witness : record->witness_set().witnesses()) {
    context_.transport.send_message(to_incarnation_id(witness.incarnation()), message);
  }
}

bool NodeDirectives::is_newer_than_name_change(const proto::NodeStatus& status) const {
  const auto iterator = name_revisions_.find(status.node().name());
  return status.directive_revision() >=
         (iterator == name_revisions_.end() ? start_revision_ : iterator->second);
}

void NodeDirectives::handle_node_change(const OwnerId& owner, const NodeEntry* previous,
                                        const NodeEntry* current) {
  const NodeEntry* entry = current == nullptr ? previous : current;
  if (entry == nullptr) return;
  if (previous == nullptr || current == nullptr) {
    name_revisions_[entry->record.node().name()] = context_.state.get_revision();
  }
  send_directive(get_incarnation(entry->record), owner);
}

void NodeDirectives::schedule_broadcast() {
  broadcast_revision_ = context_.state.get_revision();
  broadcast_timer_.start_once(0s, [this] {
    for (const auto& [owner, entry] : context_.state.nodes.get_entries()) {
      if (is_live(entry.record)) send_directive(get_incarnation(entry.record), owner);
    }
  });
}

std::vector<OwnerId> NodeDirectives::find_obsolete_owners(const IncarnationId& witness) const {
  std::vector<OwnerId> owners;
  const auto* report = reports_.nodes.find_report(witness);
  if (report == nullptr) return owners;
  for (const proto::Id128& id : report->status.witnessed_owners()) {
    if (is_ledger_obsolete(context_.state, to_owner_id(id))) {
      owners.push_back(to_owner_id(id));
    }
  }
  return owners;
}

// No revision says whether a node knows of such a front end, so the directive is repeated.
bool NodeDirectives::is_reported_by_joining_frontend(const OwnerId& owner) const {
  return std::ranges::any_of(list_joining_frontends(), [&](const proto::FrontendStatus* status) {
    return std::any_of(status->silent_owners().begin(), status->silent_owners().end(),
                       [&](const proto::Id128& id) { return to_owner_id(id) == owner; });
  });
}

// Nodes answer the probes of these front ends, which report but have no record, to end a hold-down.
std::vector<const proto::FrontendStatus*> NodeDirectives::list_joining_frontends() const {
  std::vector<const proto::FrontendStatus*> statuses;
  for (const auto& [incarnation, report] : reports_.frontends.get_reports()) {
    if (reports_.frontends.is_recent(report) &&
        context_.state.frontends.find_entry(incarnation) == nullptr) {
      statuses.push_back(&report.status);
    }
  }
  return statuses;
}

void NodeDirectives::send_directive(const IncarnationId& recipient, const OwnerId& owner) {
  proto::ControlMessage message;
  proto::NodeDirective& directive = *message.mutable_node_directive();
  directive.set_revision(context_.state.get_revision());
  *directive.mutable_owner() = to_proto(owner);
  if (const proto::NodeRecord* record = context_.state.nodes.find_record(owner)) {
    *directive.mutable_record() = *record;
    const auto* report = reports_.nodes.find_report(recipient);
    if (report == nullptr || to_owner_id(report->status.owner()) != owner ||
        report->status.witness_directory_id() != witness_directory_id_) {
      directive.set_witness_directory(witness_directory_);
      directive.set_witness_directory_id(witness_directory_id_);
    }
  }
  set_ledger_keys(context_.master_key, directive);
  for (const auto& [incarnation, entry] : context_.state.frontends.get_entries()) {
    *directive.add_frontends() = entry.record;
  }
  // A new scheduler has no report yet of a front end that has carried traffic through an outage.
  std::map<IncarnationId, proto::FrontendRecord> joining = context_.state.provisional_frontends;
  for (const proto::FrontendStatus* status : list_joining_frontends()) {
    joining[to_incarnation_id(status->frontend().incarnation())] = status->frontend();
  }
  for (const auto& [incarnation, record] : joining) {
    if (context_.state.frontends.find_entry(incarnation) == nullptr)
      *directive.add_frontends() = record;
  }
  for (const OwnerId& obsolete_owner : find_obsolete_owners(recipient)) {
    *directive.add_obsolete_owners() = to_proto(obsolete_owner);
  }
  context_.transport.send_message(recipient, std::move(message));
}

}  // namespace ipsecgw
