#include "shared/rpc/control_stream.h"

#include <grpc/grpc_security_constants.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "shared/common/error.h"

namespace ipsecgw {
namespace {

using EnvelopeCodec = grpc::SerializationTraits<proto::Envelope>;

// Beyond it, gRPC's flow control slows the sender.
constexpr std::size_t max_read_ahead_size = 256 << 10;

// The kinds that arrive by the thousand each second, and for which no move or failover waits.
bool may_wait_for_batch(const proto::ControlMessage& message) {
  return message.has_ike_datagram() || message.has_shard_message() || message.has_node_load() ||
         (message.has_tunnel_statuses() && message.tunnel_statuses().statuses().empty()) ||
         (message.has_node_status() && message.node_status().silent_owners().empty());
}

bool is_urgent(const proto::Envelope& envelope) {
  return envelope.has_hello() ||
         !std::all_of(envelope.messages().begin(), envelope.messages().end(), may_wait_for_batch);
}

class ClientStream final : public ControlStream {
 public:
  ClientStream(CompletionQueue& queue, Listener& listener,
               const std::shared_ptr<grpc::ChannelInterface>& channel)
      : ControlStream(queue, listener) {
    context_.set_wait_for_ready(true);
    call_ = grpc::GenericStub(channel).PrepareCall(&context_, "/ipsecgw.proto.Control/Connect",
                                                   queue.get_queue());
  }

  void start_call() { call_->StartCall(create_open_tag()); }
  [[nodiscard]] std::string get_peer_uri() const override { return context_.peer(); }

 private:
  void start_read(grpc::ByteBuffer* buffer, void* tag) override { call_->Read(buffer, tag); }
  void start_write(const grpc::ByteBuffer& buffer, void* tag) override {
    call_->Write(buffer, tag);
  }
  void cancel_call() override { context_.TryCancel(); }
  [[nodiscard]] std::shared_ptr<const grpc::AuthContext> get_auth_context() const override {
    return context_.auth_context();
  }

  grpc::ClientContext context_;
  std::unique_ptr<grpc::GenericClientAsyncReaderWriter> call_;
};

class ServerStream final : public ControlStream {
 public:
  ServerStream(CompletionQueue& queue, Listener& listener) : ControlStream(queue, listener) {}

  void request_call(grpc::AsyncGenericService& service, grpc::ServerCompletionQueue* queue) {
    service.RequestCall(&context_, &call_, queue, queue, create_open_tag());
  }
  [[nodiscard]] std::string get_peer_uri() const override { return context_.peer(); }

 private:
  void start_read(grpc::ByteBuffer* buffer, void* tag) override { call_.Read(buffer, tag); }
  void start_write(const grpc::ByteBuffer& buffer, void* tag) override { call_.Write(buffer, tag); }
  void cancel_call() override {
    // Until a client connects there is no call, and the server's shutdown ends the request.
    if (context_.c_call() != nullptr) context_.TryCancel();
  }
  [[nodiscard]] std::shared_ptr<const grpc::AuthContext> get_auth_context() const override {
    return context_.auth_context();
  }

  grpc::GenericServerContext context_;
  grpc::GenericServerAsyncReaderWriter call_{&context_};
};

}  // namespace

std::shared_ptr<ControlStream> ControlStream::connect_stream(
    CompletionQueue& queue, Listener& listener,
    const std::shared_ptr<grpc::ChannelInterface>& channel) {
  auto stream = std::make_shared<ClientStream>(queue, listener, channel);
  stream->start_call();
  return stream;
}

std::shared_ptr<ControlStream> ControlStream::accept_stream(CompletionQueue& queue,
                                                            Listener& listener,
                                                            grpc::AsyncGenericService& service) {
  auto stream = std::make_shared<ServerStream>(queue, listener);
  stream->request_call(service, static_cast<grpc::ServerCompletionQueue*>(queue.get_queue()));
  return stream;
}

void ControlStream::send_hello(const proto::Envelope& first_envelope) {
  pending_envelope_ = first_envelope;
  write_envelope();
}

void ControlStream::send_message(proto::ControlMessage message) {
  constexpr std::size_t max_framing_size = 32;
  const std::size_t byte_count = message.ByteSizeLong() + max_framing_size;
  if (is_closing_ || pending_byte_count_ + byte_count > max_envelope_size) return;
  pending_byte_count_ += byte_count;
  *pending_envelope_.add_messages() = std::move(message);
  if (write_state_.exchange(WriteState::has_backlog) == WriteState::idle) {
    queue_.post_task([self = shared_from_this()] { self->write_envelope(); });
  }
}

std::string ControlStream::get_peer_common_name() const {
  const auto context = get_auth_context();
  const auto names = context->FindPropertyValues(GRPC_X509_CN_PROPERTY_NAME);
  return names.empty() ? "" : std::string(names.front().begin(), names.front().end());
}

void ControlStream::close_stream() {
  const std::lock_guard lock(read_mutex_);
  is_closing_ = true;
  cancel_call();
}

void* ControlStream::create_open_tag() {
  return queue_.create_tag([this, self = shared_from_this()](bool is_ok) {
    if (!is_ok) return listener_.handle_close(*this);
    listener_.handle_open(*this);
    read_envelope();
  });
}

void ControlStream::read_envelope() {
  auto finish_stream = [this, self = shared_from_this()](bool /*is_ok*/) {
    close_stream();
    listener_.handle_close(*this);
  };
  start_read(&read_buffer_,
             queue_.create_tag(std::move(finish_stream), [this] { return queue_envelope(); }));
}

// If the event loop started each read, it would take one envelope of a stream per pass over all of
// them. A front end sends far more, and its statuses would arrive so rarely that it looks dead.
bool ControlStream::queue_envelope() {
  const std::size_t byte_count = read_buffer_.Length() + sizeof(proto::Envelope);
  proto::Envelope envelope;
  if (!EnvelopeCodec::Deserialize(&read_buffer_, &envelope).ok()) return false;
  const std::lock_guard lock(read_mutex_);
  if (is_closing_) return false;
  const auto deliver_all = [self = shared_from_this()] { self->deliver_envelopes(); };
  if (is_urgent(envelope)) {
    if (!std::exchange(has_urgent_envelope_, true)) queue_.post_task(deliver_all);
  } else if (received_envelopes_.empty()) {
    queue_.post_batched_task(deliver_all);
  }
  received_envelopes_.push_back(std::move(envelope));
  received_byte_count_ += byte_count;
  if (received_byte_count_ < max_read_ahead_size) read_envelope();
  return true;
}

void ControlStream::deliver_envelopes() {
  std::unique_lock lock(read_mutex_);
  const std::vector<proto::Envelope> envelopes = std::exchange(received_envelopes_, {});
  const bool is_read_paused = std::exchange(received_byte_count_, 0) >= max_read_ahead_size;
  has_urgent_envelope_ = false;
  lock.unlock();
  if (is_read_paused) read_envelope();
  for (const proto::Envelope& envelope : envelopes) {
    if (!is_closing_) listener_.handle_envelope(*this, envelope);
  }
}

void ControlStream::write_envelope() {
  if (is_closing_) return;
  proto::Envelope envelope;
  envelope.set_protocol_version(pending_envelope_.protocol_version());
  envelope.set_cluster_generation(pending_envelope_.cluster_generation());
  envelope.Swap(&pending_envelope_);
  pending_byte_count_ = 0;

  grpc::ByteBuffer buffer;
  bool owns_buffer = false;
  const grpc::Status status = EnvelopeCodec::Serialize(envelope, &buffer, &owns_buffer);
  IPSECGW_CHECK(status.ok(), "cannot serialize envelope: {}", status.error_message());
  auto write_backlog = [this, self = shared_from_this()](bool is_ok) {
    if (!is_ok) close_stream();
    write_envelope();
  };
  const auto try_become_idle = [this] {
    WriteState expected_state = WriteState::writing;
    return write_state_.compare_exchange_strong(expected_state, WriteState::idle);
  };
  write_state_ = WriteState::writing;
  start_write(buffer, queue_.create_tag(std::move(write_backlog), try_become_idle));
}

}  // namespace ipsecgw
