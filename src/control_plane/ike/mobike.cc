#include "control_plane/ike/mobike.h"

#include "control_plane/ike/nat_detection.h"
#include "control_plane/ike/path_check.h"

namespace ipsecgw::ike {
namespace {

// Encapsulation is turned on for a new NAT but never off, since the front ends may require it.
void update_addresses(Transition& transition, IkeSa& sa, const Header& header, const Path& path,
                      const Payloads& request) {
  const bool uses_encapsulation =
      sa.uses_encapsulation ||
      (path.is_nat_t_port &&
       negotiate_encapsulation(header, path, request, /*forces_encapsulation=*/false).value());
  // The request may arrive on an IKE SA that a rekey has just replaced.
  for (IkeSa& member : transition.state.ike_sas) {
    if (member.chain_id != sa.chain_id) continue;
    member.uses_encapsulation = uses_encapsulation;
    follow_announced_path(transition, member, path);
  }
}

}  // namespace

void negotiate_mobike(IkeSa& sa, const Payloads& request, Payloads& response) {
  sa.uses_mobike = request.find_notify(NotifyType::mobike_supported) != nullptr;
  if (sa.uses_mobike) response.notifies.push_back({NotifyType::mobike_supported});
}

bool is_path_test(const Payloads& request) {
  return !request.deletes_ike_sa && request.deleted_spis.empty() &&
         std::ranges::all_of(request.notifies, [](const Notify& notify) {
           return notify.type == NotifyType::nat_detection_source_ip ||
                  notify.type == NotifyType::nat_detection_destination_ip ||
                  notify.type == NotifyType::cookie2;
         });
}

void answer_mobike_notifies(Transition& transition, IkeSa& sa, const Header& header,
                            const Path& path, const Payloads& request, Payloads& response) {
  constexpr std::size_t max_cookie_size = 64;  // Section 4.2.5. The response is stored.
  const Notify* cookie = request.find_notify(NotifyType::cookie2);
  if (cookie != nullptr && cookie->data.size() <= max_cookie_size) {
    response.notifies.push_back(*cookie);
  }
  if (has_prohibited_nat(request, path)) {
    response.notifies.push_back({NotifyType::unexpected_nat_detected});
    return;
  }
  if (request.find_notify(NotifyType::update_sa_addresses) != nullptr) {
    update_addresses(transition, sa, header, path, request);
  }
  if (has_nat_notifies(request)) {
    std::ranges::move(make_nat_notifies(header, path, sa.uses_encapsulation),
                      std::back_inserter(response.notifies));
  }
}

}  // namespace ipsecgw::ike
