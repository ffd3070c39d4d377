// Tells each node what the store says about it.
#pragma once

#include <map>
#include <string>

#include "control_plane/membership/member_reports.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

void set_ledger_keys(const MasterKey& master_key, proto::NodeDirective& directive);

// Sends a NodeDirective when its contents change, and again while a node's status is out of date.
class NodeDirectives {
 public:
  // context and reports must outlive this object.
  NodeDirectives(ControllerContext& context, const MemberReports& reports);

  // reports must already have status.
  void answer_status(const proto::NodeStatus& status);
  // Nodes get it in answer to their statuses, and at once if it lacks one of their witnesses.
  void set_witness_directory(const proto::WitnessDirectory& directory);
  // Asks the witnesses of node whether it has crashed. Their reports count as any others do.
  void request_port_probes(const IncarnationId& node);

  // Whether status was sent after the last creation or deletion of a record under the node's name.
  // An older one may come from a process that has since been replaced, or name a deleted owner.
  [[nodiscard]] bool is_newer_than_name_change(const proto::NodeStatus& status) const;

 private:
  using NodeEntry = Stored<proto::NodeRecord>;

  void handle_node_change(const OwnerId& owner, const NodeEntry* previous,
                          const NodeEntry* current);
  void schedule_broadcast();
  [[nodiscard]] std::vector<OwnerId> find_obsolete_owners(const IncarnationId& witness) const;
  [[nodiscard]] bool is_reported_by_joining_frontend(const OwnerId& owner) const;
  [[nodiscard]] std::vector<const proto::FrontendStatus*> list_joining_frontends() const;
  void send_directive(const IncarnationId& recipient, const OwnerId& owner);

  ControllerContext& context_;
  const MemberReports& reports_;
  Revision start_revision_;  // Stands in for every change that an earlier scheduler saw.
  Revision broadcast_revision_;
  std::map<std::string, Revision> name_revisions_;
  std::string witness_directory_;  // Serialized.
  std::uint64_t witness_directory_id_ = 0;
  Timer broadcast_timer_;
  Subscription node_subscription_;
  Subscription frontend_subscription_;
  Subscription key_subscription_;
  Subscription settings_subscription_;
};

}  // namespace ipsecgw
