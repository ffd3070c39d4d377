// A controller that starts during an outage of the store copies the mirror of a running one.
#pragma once

#include <optional>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Answers only while this controller does not reach the store, so its revision stands still.
void answer_mirror_request(const ControllerContext& context, const IncarnationId& sender,
                           const proto::MirrorRequest& request);

// Asks every controller for its first page, and the one with the highest revision for the rest. If
// that one stops answering or its revision changes, it starts again. Placements and sessions may
// change between two pages, which RecordReplicator repairs as for any new peer.
class MirrorReceiver {
 public:
  static constexpr Duration request_interval = 250ms;
  static constexpr int max_repetition_count = 8;  // Of one request.

  // mirror is the sender's state, with the write of its history mark. It is called at most once.
  using Callback = std::function<void(const IncarnationId& sender, const StoreUpdate& mirror)>;

  // Sets the message handler of transport, which must outlive this object.
  MirrorReceiver(EventLoop& loop, Transport& transport, Callback callback);

 private:
  void handle_page(const IncarnationId& sender, const proto::MirrorPage& page);
  void append_page(const proto::MirrorPage& page);
  void handle_timeout();
  void send_request();

  Transport& transport_;
  Callback callback_;
  IncarnationId source_;
  std::optional<proto::MirrorPage> best_first_page_;  // Of source_, until the next timeout.
  StoreUpdate mirror_;                                // Empty until source_ is final.
  int repetition_count_ = 0;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
