#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <string>

#include "proto/steering.pb.h"
#include "shared/common/error.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

[[nodiscard]] const proto::NetworkOrigin& get_network_origin(const proto::SteeringUpdate& update,
                                                             Vni vni);

// A store that has lost writes may name a VNI's earlier tenant, while the VTEPs have its later one.
// A front end therefore remembers each VNI's last tenant across a change of generation, and
// contests a network of the new generation's first table that has another. The store may also have
// lost a VNI's network altogether. So if a network still existed at the end of its generation, a
// later network of another tenant on its VNI is contested too, until the operator ends its
// suspension. The networks of every front-end group count, because a VNI can change groups.
//
// A history from the disk may instead be older than the store, because a VNI can change tenants
// while a front end is stopped. It contests only what that cannot explain.
class VniHistory {
 public:
  // saved_state is empty, or from export_state() of an incarnation that has left its generation.
  explicit VniHistory(const std::string& saved_state = "");
  // saved_state is from export_state() of any earlier incarnation.
  [[nodiscard]] static Expected<VniHistory> parse_stored_state(const std::string& saved_state);

  // Removes the uid of each contested or suspended network from update, so that workers refuse its
  // packets in both directions. Call it for each update that is applied.
  void filter_update(proto::SteeringUpdate& update);

  // Those that the store has not yet suspended.
  [[nodiscard]] const std::map<Vni, NetworkUid>& get_contested_networks() const {
    return contested_networks_;
  }
  [[nodiscard]] std::string export_state() const;
  // Grows with each complete table that may have changed the result of export_state().
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  void load_state(const proto::VniTenants& state);
  // Returns whether network, of update, may carry packets.
  bool admit_network(const proto::NetworkRecord& network, const proto::SteeringUpdate& update);
  [[nodiscard]] bool is_of_other_generation(const proto::SteeringUpdate& update) const;
  // Whether network, of the first table, may precede the last tenant of its VNI.
  [[nodiscard]] bool may_be_revived(const proto::NetworkRecord& network,
                                    const proto::SteeringUpdate& update) const;
  void finish_table(const proto::SteeringUpdate& update);

  std::map<Vni, proto::VniTenant> last_tenants_;
  // Of the last complete table from a controller.
  std::uint64_t cluster_generation_ = 0;
  Revision revision_ = 0;
  bool is_from_disk_ = false;
  bool has_changes_ = true;  // Since version_ grew.
  std::uint64_t version_ = 0;
  // Those whose last tenant has a network in this generation.
  absl::flat_hash_set<Vni> live_vnis_;
  // Those that were live before the current stream began. Its first complete update deletes them.
  absl::flat_hash_set<Vni> stale_vnis_;
  // Those that were live at the end of an earlier generation, and have not been live since.
  absl::flat_hash_set<Vni> lost_vnis_;
  // Those that the disk names as live, and that a store of another generation lacks. That store is
  // a new cluster's or awaits a restore, so they count as lost only after its generation ends.
  absl::flat_hash_set<Vni> unconfirmed_vnis_;
  bool has_complete_table_ = false;
  std::map<Vni, NetworkUid> contested_networks_;
  std::map<Vni, NetworkUid> suspended_networks_;
  absl::flat_hash_set<Vni> blocked_vnis_;
};

}  // namespace ipsecgw
