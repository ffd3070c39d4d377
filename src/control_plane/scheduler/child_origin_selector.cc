#include "control_plane/scheduler/child_origin_selector.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

ChildOriginSelector::ChildOriginSelector(const ControllerContext& context) : context_(context) {
  if (const proto::LeaseRecord* lease = context.state.leases.find_record(scheduler_lease_index)) {
    lease_epoch_ = lease->epoch();
  }
}

proto::SaOrigin ChildOriginSelector::select_origin(const proto::OpenSessionRequest& request,
                                                   TenureId lineage) {
  const proto::LeaseRecord& selector = request.origin_selector();
  if (to_incarnation_id(selector.holder()) != context_.transport.get_local_member().incarnation ||
      selector.epoch() != lease_epoch_ || request.sa_init_revision() < min_sa_init_revision_) {
    return {};
  }
  const std::uint64_t sign_in_id = request.session().sign_in_id();
  const auto [origin, is_new] = origins_.try_emplace(
      sign_in_id, SaOrigin{lineage, static_cast<std::uint64_t>(context_.state.get_revision())});
  proto::SaOrigin message;
  message.set_lineage(origin->second.lineage);
  message.set_serial_number(origin->second.serial_number);
  if (is_new) entries_.push_back({sign_in_id, request.sa_init_revision()});
  if (entries_.size() > max_entry_count) {
    min_sa_init_revision_ = std::max(min_sa_init_revision_, entries_.front().sa_init_revision + 1);
    origins_.erase(entries_.front().sign_in_id);
    entries_.pop_front();
  }
  return message;
}

}  // namespace ipsecgw
