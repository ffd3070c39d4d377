#include "control_plane/store/history_marks.h"

namespace ipsecgw {

proto::HistoryMark to_proto(HistoryMark mark) {
  proto::HistoryMark message;
  message.set_revision(mark.revision);
  message.set_key(std::move(mark.key));
  message.set_value(std::move(mark.value));
  return message;
}

bool HistoryVerifier::verify_mark(const IncarnationId& member, const proto::HistoryMark& mark) {
  const auto [entry, is_first] = unverified_marks_.try_emplace(member);
  std::optional<HistoryMark>& unverified_mark = entry->second;
  if (is_first && mark.revision() != 0)
    unverified_mark = {mark.revision(), mark.key(), mark.value()};
  if (!unverified_mark) return true;
  store_.verify_history_mark(*unverified_mark, scope_.bind_callback([this, member] {
    unverified_marks_[member].reset();
  }));
  return false;
}

}  // namespace ipsecgw
