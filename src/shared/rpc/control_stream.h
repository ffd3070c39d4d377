// One end of one Control.Connect stream.
#pragma once

#include <grpcpp/generic/async_generic_service.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "proto/control.pb.h"
#include "shared/rpc/completion_queue.h"

namespace ipsecgw {

class ControlStream : public std::enable_shared_from_this<ControlStream> {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Called at most once, before any envelope.
    virtual void handle_open(ControlStream& stream) = 0;
    virtual void handle_envelope(ControlStream& stream, const proto::Envelope& envelope) = 0;
    // The last call for a stream.
    virtual void handle_close(ControlStream& stream) = 0;
  };

  // Opens a stream as soon as channel is connected.
  [[nodiscard]] static std::shared_ptr<ControlStream> connect_stream(
      CompletionQueue& queue, Listener& listener,
      const std::shared_ptr<grpc::ChannelInterface>& channel);
  // Opens the next stream that a client starts. queue must belong to the server of service.
  [[nodiscard]] static std::shared_ptr<ControlStream> accept_stream(
      CompletionQueue& queue, Listener& listener, grpc::AsyncGenericService& service);

  virtual ~ControlStream() = default;

  // Sends first_envelope. Every later envelope repeats its version and generation.
  void send_hello(const proto::Envelope& first_envelope);

  // Messages sent in one task, or while a write is in progress, share an envelope. If the other end
  // does not read, messages beyond max_envelope_size are dropped.
  void send_message(proto::ControlMessage message);

  // Returns the common name in the verified certificate of the other end, once it has sent.
  [[nodiscard]] std::string get_peer_common_name() const;
  [[nodiscard]] virtual std::string get_peer_uri() const = 0;

  // Delivers no further envelope, and leads to handle_close().
  void close_stream();

  static constexpr int max_envelope_size = 64 << 20;

 protected:
  ControlStream(CompletionQueue& queue, Listener& listener) : queue_(queue), listener_(listener) {}

  [[nodiscard]] void* create_open_tag();

 private:
  enum class WriteState { idle, writing, has_backlog };

  virtual void start_read(grpc::ByteBuffer* buffer, void* tag) = 0;
  virtual void start_write(const grpc::ByteBuffer& buffer, void* tag) = 0;
  virtual void cancel_call() = 0;
  [[nodiscard]] virtual std::shared_ptr<const grpc::AuthContext> get_auth_context() const = 0;

  void read_envelope();
  // Runs on the queue's thread. Returns false if the stream must close.
  [[nodiscard]] bool queue_envelope();
  void deliver_envelopes();
  void write_envelope();

  CompletionQueue& queue_;
  Listener& listener_;
  grpc::ByteBuffer read_buffer_;
  proto::Envelope pending_envelope_;
  std::size_t pending_byte_count_ = 0;
  // The queue's thread changes it only from writing to idle.
  std::atomic<WriteState> write_state_ = WriteState::idle;

  std::mutex read_mutex_;  // Guards the rest. Only the event loop changes is_closing_.
  std::vector<proto::Envelope> received_envelopes_;
  std::size_t received_byte_count_ = 0;
  bool has_urgent_envelope_ = false;
  bool is_closing_ = false;
};

}  // namespace ipsecgw
