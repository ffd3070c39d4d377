#include "peer/esp_endpoint.h"

#include <algorithm>

namespace ipsecgw::peer {
namespace {

constexpr std::ptrdiff_t max_deleted_child_count = 4;

}  // namespace

void EspEndpoint::install_children(const std::vector<proto::ChildSaParameters>& children,
                                   TimePoint expiry_time) {
  sending_child_ = unconfirmed_child_ = nullptr;
  for (const auto& child : children_) child->is_installed = false;
  for (const proto::ChildSaParameters& parameters : children) {
    auto child = std::ranges::find(children_, parameters.sa_id(), &ChildSa::id);
    if (child == children_.end()) {
      child =
          children_.insert(children_.begin(),
                           std::make_unique<ChildSa>(ChildSa{
                               .id = parameters.sa_id(),
                               .receive_key_id = std::hash<std::string>()(parameters.inbound_key()),
                               .expiry_time = expiry_time,
                               .replay_filter = ReplayFilter(replay_window_),
                               .receive_transform = esp::Transform::create_inbound(parameters),
                               .send_transform = esp::Transform::create_outbound(parameters)}));
      if (!parameters.is_outbound_enabled()) unconfirmed_child_ = child->get();
    }
    (*child)->is_installed = true;
    if (parameters.is_outbound_enabled()) sending_child_ = child->get();
  }
  forget_old_children();
}

TimePoint EspEndpoint::get_next_expiry_time() const {
  TimePoint time = TimePoint::max();
  for (const auto& child : children_) {
    if (child->is_installed) time = std::min(time, child->expiry_time);
  }
  return time;
}

std::vector<SaId> EspEndpoint::take_expired_children(TimePoint time) {
  std::vector<SaId> ids;
  for (const auto& child : children_) {
    if (!child->is_installed || child->expiry_time > time) continue;
    child->expiry_time = TimePoint::max();
    ids.push_back(child->id);
  }
  return ids;
}

void EspEndpoint::forget_old_children() {
  while (std::ranges::count(children_, false, &ChildSa::is_installed) > max_deleted_child_count &&
         !children_.back()->is_installed) {
    checker_.forget_key(children_.back()->receive_key_id);
    children_.pop_back();
  }
}

EspEndpoint::ChildSa* EspEndpoint::find_child(Spi spi) {
  for (const auto& child : children_) {
    if (child->receive_transform.get_spi() == spi) return child.get();
  }
  return nullptr;
}

double EspEndpoint::get_sequence_space_used() const {
  if (sending_child_ == nullptr) return 0;
  return checker::compute_ratio(
      std::max(sending_child_->sent_count, sending_child_->last_received_number),
      esp::get_max_sequence_number(sending_child_->send_transform.uses_esn()));
}

}  // namespace ipsecgw::peer
