#pragma once

#include <map>

#include "control_plane/store/history_marks.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Collects the commands of many tunnels into one message per recipient.
class CommandOutbox {
 public:
  CommandOutbox(Transport& transport, const Store& store) : transport_(transport), store_(store) {}

  void add_acquire(const IncarnationId& node, proto::AcquireCommand command) {
    limit_size(*messages_[node].mutable_tunnel_commands()->add_acquires() = std::move(command));
  }
  void add_standby_copy(const IncarnationId& node, proto::AcquireCommand command) {
    limit_size(*messages_[node].mutable_tunnel_commands()->add_standbys() = std::move(command));
  }
  void add_discard(const IncarnationId& node, proto::DiscardCommand command) {
    *messages_[node].mutable_tunnel_commands()->add_discards() = std::move(command);
  }
  void add_record_request(const IncarnationId& node, proto::RecordRequest request) {
    *messages_[node].mutable_tunnel_commands()->add_record_requests() = std::move(request);
  }
  void add_host_packet(const IncarnationId& recipient, proto::HostPacket packet) {
    *host_messages_[recipient].mutable_host_packets()->add_packets() = std::move(packet);
  }
  void add_steering_target(const IncarnationId& frontend, const proto::TunnelTarget& target) {
    *messages_[frontend].mutable_steer_command()->add_targets() = target;
  }

  void flush_messages() {
    for (auto& [recipient, message] : messages_) {
      if (message.has_tunnel_commands()) {
        *message.mutable_tunnel_commands()->mutable_history_mark() =
            to_proto(store_.get_history_mark());
      }
      transport_.send_message(recipient, std::move(message));
    }
    messages_.clear();
    for (auto& [recipient, message] : std::exchange(host_messages_, {})) {
      transport_.send_message(recipient, std::move(message));
    }
    acquire_byte_count_ = 0;
  }

 private:
  // An SA set can have hundreds of kilobytes. The other commands have a fixed size.
  void limit_size(const proto::AcquireCommand& added_command) {
    acquire_byte_count_ += added_command.ByteSizeLong();
    if (acquire_byte_count_ > Transport::max_message_size / 32) flush_messages();
  }

  Transport& transport_;
  const Store& store_;
  std::map<IncarnationId, proto::ControlMessage> messages_;
  std::map<IncarnationId, proto::ControlMessage> host_messages_;
  std::size_t acquire_byte_count_ = 0;
};

}  // namespace ipsecgw
