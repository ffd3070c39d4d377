#include "data_plane/node/installed_sa_set.h"

#include "proto/transfer.pb.h"

namespace ipsecgw {

std::vector<InstalledSaSet::Child> InstalledSaSet::replace_sas(const proto::SaSet& sa_set,
                                                               HugePagePool& pool,
                                                               LedgerReplicator& ledger) {
  is_registered_ = false;
  has_wide_selectors_ = sa_set.has_learned_prefixes();
  pending_inbound_spis_.assign(sa_set.pending_inbound_spis().begin(),
                               sa_set.pending_inbound_spis().end());
  auto previous_children = std::exchange(children_, {});
  for (const proto::ChildSa& child_sa : sa_set.child_sas()) {
    cipher_ = child_sa.parameters().cipher();
    // An IKE_AUTH request that is handled again yields the same keys with another inbound SPI. Keys
    // that have counters must keep them.
    auto* const installed = std::ranges::find_if(previous_children, [&](const Child& child) {
      return child.sa != nullptr && child.sa->get_id() == child_sa.parameters().sa_id() &&
             (child.inbound_spi == child_sa.parameters().inbound_spi() ||
              child.sa->is_registered());
    });
    if (installed == previous_children.end()) {
      children_.push_back(
          {child_sa.parameters().inbound_spi(), pool.create_object<InstalledSa>(child_sa)});
    } else {
      installed->sa->update_settings(child_sa, ledger);
      children_.push_back(std::move(*installed));
    }
  }
  std::ranges::reverse(children_);
  std::vector<Child> removed_children;
  for (Child& child : previous_children) {
    if (child.sa != nullptr) removed_children.push_back(std::move(child));
  }
  return removed_children;
}

}  // namespace ipsecgw
