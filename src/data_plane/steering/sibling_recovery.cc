#include "data_plane/steering/sibling_recovery.h"

#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

SiblingRecovery::SiblingRecovery(EventLoop& loop, Transport& transport,
                                 const proto::FrontendRecord& frontend,
                                 const LivenessTimings& timings, Listener& listener)
    : loop_(loop),
      transport_(transport),
      frontend_(frontend),
      timings_(timings),
      listener_(listener),
      request_time_(loop.get_time() + timings.control_timeout) {}

void SiblingRecovery::handle_heartbeat(const Status& status) {
  status_ = status;
  const TimePoint current_time = loop_.get_time();
  if (status.has_controller) {
    // A publisher's stream may interrupt the sibling's.
    source_ = {};
    position_.Clear();
    request_time_ = current_time + timings_.control_timeout;
  }
  needs_table_ &= !table_.is_complete();
  const bool needs_introduction = table_.is_complete() && status.has_unresponsive_node;
  if (current_time < request_time_ || !(needs_table_ || needs_introduction)) return;
  // The source has not answered, so the first sibling that does replaces it.
  source_ = {};
  position_.Clear();
  request_time_ =
      current_time + (needs_table_ ? timings_.heartbeat_interval : timings_.settle_time);
  transport_.send_to_siblings(make_request());
}

proto::ControlMessage SiblingRecovery::make_request() const {
  proto::ControlMessage message;
  proto::SiblingRequest& request = *message.mutable_sibling_message()->mutable_request();
  *request.mutable_frontend() = frontend_;
  if (needs_table_) *request.mutable_position() = position_;
  return message;
}

void SiblingRecovery::handle_message(const Member& sender, const proto::SiblingMessage& message) {
  if (status_.subscription == nullptr) return;
  if (message.has_request()) answer_request(sender.incarnation, message.request());
  if (message.has_part()) apply_part(sender, message.part());
}

void SiblingRecovery::answer_request(const IncarnationId& sibling,
                                     const proto::SiblingRequest& request) {
  const proto::FrontendRecord& record = request.frontend();
  if (!table_.is_complete() || to_incarnation_id(record.incarnation()) != sibling ||
      record.group().name() != frontend_.group().name()) {
    return;
  }
  if (!request.has_position()) return listener_.introduce_frontend(record);
  proto::ControlMessage message;
  proto::TablePart& part = *message.mutable_sibling_message()->mutable_part();
  part = table_.make_part(request.position());
  part.mutable_update()->set_revision(status_.subscription->revision());
  *part.mutable_update()->mutable_history_mark() = status_.subscription->history_mark();
  *part.mutable_update()->mutable_failed_owners() = status_.subscription->failed_owners();
  transport_.send_message(sibling, std::move(message));
}

void SiblingRecovery::apply_part(const Member& sibling, const proto::TablePart& part) {
  const proto::TablePosition& next = part.next_position();
  const bool is_same_table =
      sibling.incarnation == source_ && next.table_version() == position_.table_version();
  const bool is_expected =
      is_same_table
          ? next.part_count() == position_.part_count() + 1
          : next.part_count() == 1 && (source_.is_zero() || sibling.incarnation == source_);
  if (!needs_table_ || table_.is_complete() || !is_expected) return;
  source_ = sibling.incarnation;
  position_ = next;
  proto::SteeringUpdate update = part.update();
  update.set_sequence_number(next.part_count());
  listener_.apply_sibling_update(std::move(update));
  if (table_.is_complete()) {
    log_info("no controller answers, so the steering table is that of front end {}", sibling.name);
    needs_table_ = false;
  }
  // The request after the last part asks for the introduction.
  request_time_ = loop_.get_time() + timings_.control_timeout;
  transport_.send_message(source_, make_request());
}

}  // namespace ipsecgw
