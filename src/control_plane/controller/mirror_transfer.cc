#include "control_plane/controller/mirror_transfer.h"

namespace ipsecgw {
namespace {

// The sender's event loop needs a few milliseconds for it.
constexpr std::size_t mirror_page_byte_count = std::size_t{512} << 10U;

}  // namespace

void answer_mirror_request(const ControllerContext& context, const IncarnationId& sender,
                           const proto::MirrorRequest& request) {
  // Without the mark, the recipient could continue this history in a store that has lost it.
  const HistoryMark mark = context.store.get_history_mark();
  if (context.is_store_reachable || mark.revision == 0) return;
  std::vector<StoreEvent> events =
      context.state.export_records(request.previous_key(), mirror_page_byte_count);
  proto::ControlMessage message;
  proto::MirrorPage& page = *message.mutable_mirror_page();
  page.set_previous_key(request.previous_key());
  page.set_revision(context.state.get_revision());
  page.set_is_last(events.empty());
  if (page.is_last()) events.push_back({mark.key, mark.value, mark.revision, mark.revision});
  for (StoreEvent& event : events) {
    proto::MirrorEntry& entry = *page.add_entries();
    entry.set_key(std::move(event.key));
    entry.set_value(std::move(*event.value));
    entry.set_create_revision(event.create_revision);
    entry.set_mod_revision(event.mod_revision);
    entry.set_is_unstored(event.is_unstored);
  }
  context.transport.send_message(sender, std::move(message));
}

MirrorReceiver::MirrorReceiver(EventLoop& loop, Transport& transport, Callback callback)
    : transport_(transport), callback_(std::move(callback)), timer_(loop) {
  transport.set_message_handler(
      scope_.bind_callback([this](const Member& sender, const proto::ControlMessage& message) {
        if (message.has_mirror_page()) handle_page(sender.incarnation, message.mirror_page());
      }));
  send_request();
}

void MirrorReceiver::handle_page(const IncarnationId& sender, const proto::MirrorPage& page) {
  if (!mirror_.events.empty()) {
    if (sender == source_ && page.revision() == mirror_.revision &&
        page.previous_key() == mirror_.events.back().key) {
      append_page(page);
    }
  } else if (page.previous_key().empty() &&
             (!best_first_page_ || page.revision() > best_first_page_->revision())) {
    source_ = sender;
    best_first_page_ = page;
  }
}

void MirrorReceiver::append_page(const proto::MirrorPage& page) {
  mirror_.revision = page.revision();
  for (const proto::MirrorEntry& entry : page.entries()) {
    mirror_.events.push_back({entry.key(), entry.value(), entry.create_revision(),
                              entry.mod_revision(), entry.is_unstored()});
  }
  repetition_count_ = 0;
  if (!page.is_last()) return send_request();
  timer_.cancel();
  scope_.cancel_callbacks();
  callback_(source_, std::exchange(mirror_, {}));
}

void MirrorReceiver::handle_timeout() {
  if (best_first_page_) return append_page(*std::exchange(best_first_page_, std::nullopt));
  if (!mirror_.events.empty() && ++repetition_count_ > max_repetition_count) mirror_ = {};
  send_request();
}

void MirrorReceiver::send_request() {
  timer_.start_once(request_interval, [this] { handle_timeout(); });
  proto::ControlMessage message;
  proto::MirrorRequest& request = *message.mutable_mirror_request();
  if (mirror_.events.empty()) return transport_.send_to_controllers(message);
  request.set_previous_key(mirror_.events.back().key);
  transport_.send_message(source_, std::move(message));
}

}  // namespace ipsecgw
