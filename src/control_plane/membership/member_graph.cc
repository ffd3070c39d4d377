#include "control_plane/membership/member_graph.h"

namespace ipsecgw {
namespace {

void add_vertex(MemberGraph& graph, const MemberGraph::Identity& identity,
                MemberGraph::Vertex vertex, bool is_silent) {
  if (is_silent) vertex.reporters.push_back(MemberGraph::scheduler_index);
  if (vertex.role == Role::node) graph.indexes_by_owner[identity.owner] = graph.vertices.size();
  graph.indexes_by_incarnation[identity.incarnation] = graph.vertices.size();
  graph.identities.push_back(identity);
  graph.vertices.push_back(std::move(vertex));
}

template <typename Status>
void add_reports(MemberGraph& graph, const ClusterState& state, const ReportTable<Status>& table) {
  for (const auto& [incarnation, report] : table.get_reports()) {
    if (!table.is_recent(report)) continue;
    for (const proto::Id128& id : report.status.silent_owners()) {
      const auto reporter = graph.indexes_by_incarnation.find(incarnation);
      const auto subject = graph.indexes_by_owner.find(to_owner_id(id));
      if (reporter == graph.indexes_by_incarnation.end() ||
          subject == graph.indexes_by_owner.end()) {
        continue;
      }
      // A former witness also stops receiving the owner's rounds.
      if (graph.vertices[reporter->second].role == Role::frontend ||
          contains_witness(state.nodes.find_record(subject->first)->witness_set(), incarnation)) {
        graph.vertices[subject->second].reporters.push_back(reporter->second);
      }
    }
  }
}

// A silent front end is no observer, unless the scheduler's whole domain may be what is cut off.
std::set<std::string_view> list_pool_observer_domains(const ClusterState& state,
                                                      const MemberReports& reports) {
  const std::string& local_domain = reports.transport.get_local_member().failure_domain;
  std::set<std::string_view> domains{local_domain};
  for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
    if (!reports.frontends.is_silent(incarnation) ||
        !reports.has_report_from_outside(local_domain)) {
      domains.insert(entry.record.failure_domain());
    }
  }
  return domains;
}

std::size_t count_observer_domains(const proto::NodeRecord& record, const MemberReports& reports,
                                   std::set<std::string_view> domains) {
  for (const proto::Witness& witness : record.witness_set().witnesses()) {
    const auto* report = reports.nodes.find_report(to_incarnation_id(witness.incarnation()));
    if (report != nullptr && reports.nodes.is_recent(*report)) {
      domains.insert(report->status.node().failure_domain());
    }
  }
  return domains.size() - domains.count(record.node().failure_domain());
}

}  // namespace

MemberGraph::MemberGraph(const ClusterState& state, const MemberReports& reports) {
  const Member& scheduler = reports.transport.get_local_member();
  add_vertex(*this, {scheduler.incarnation},
             {Role::controller, scheduler.name, scheduler.failure_domain},
             /*is_silent=*/false);
  for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
    const proto::FrontendRecord& record = entry.record;
    add_vertex(*this, {.incarnation = incarnation, .join_revision = entry.create_revision},
               {Role::frontend, record.name(), record.failure_domain(), record.group().name()},
               reports.frontends.is_silent(incarnation));
  }
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    if (entry.record.state() != proto::OWNER_STATE_ACTIVE) continue;
    const IncarnationId incarnation = get_incarnation(entry.record);
    add_vertex(*this, {incarnation, owner, entry.create_revision},
               {.name = entry.record.node().name(),
                .domain = entry.record.node().failure_domain(),
                .is_status_overdue = reports.is_node_overdue(incarnation)},
               reports.nodes.is_silent(incarnation));
  }
  add_reports(*this, state, reports.nodes);
  add_reports(*this, state, reports.frontends);
  const std::set<std::string_view> domains = list_pool_observer_domains(state, reports);
  for (const auto& [owner, index] : indexes_by_owner) {
    if (vertices[index].reporters.empty()) continue;
    vertices[index].observer_domain_count =
        count_observer_domains(*state.nodes.find_record(owner), reports, domains);
  }
}

}  // namespace ipsecgw
