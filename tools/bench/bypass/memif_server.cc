#include "bench/bypass/memif_server.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

namespace ipsecgw::bench {
namespace {

constexpr std::uint16_t memif_version = 0x200;
constexpr std::uint16_t client_to_server_flag = 1;

enum class MessageType : std::uint16_t {
  acknowledgement = 1,
  hello,
  initialize,
  add_region,
  add_ring,
  connect,
  connected,
};

#pragma pack(push, 1)
struct ControlMessage {
  struct Hello {
    std::array<char, 32> name;
    std::uint16_t min_version, max_version;
    std::uint16_t max_region_index, max_input_ring_index, max_output_ring_index;
    std::uint8_t max_log2_ring_size;
  };
  struct Initialize {
    std::uint16_t version;
    std::uint32_t id;
  };
  struct AddRegion {
    std::uint16_t index;
    std::uint64_t size;
  };
  struct AddRing {
    std::uint16_t flags, index, region_index;
    std::uint32_t offset;
    std::uint8_t log2_size;
  };

  MessageType type;
  union {
    std::array<std::uint8_t, 126> bytes{};
    Hello hello;
    Initialize initialize;
    AddRegion add_region;
    AddRing add_ring;
  };
};
#pragma pack(pop)

Expected<void> send_control_message(int connection, const ControlMessage& message) {
  if (send(connection, &message, sizeof(message), MSG_NOSIGNAL) == sizeof(message)) return {};
  return make_system_error("send a memif message");
}

// Returns the file descriptor that came with message, if any.
Expected<FileDescriptor> receive_control_message(int connection, ControlMessage& message) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  iovec io_vector{&message, sizeof(message)};
  msghdr header{.msg_iov = &io_vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  if (recvmsg(connection, &header, MSG_CMSG_CLOEXEC) != sizeof(message)) {
    return make_error(ErrorCode::unavailable, "a memif client disconnected during its handshake");
  }
  int descriptor = -1;
  if (const cmsghdr* item = CMSG_FIRSTHDR(&header)) {
    std::memcpy(&descriptor, CMSG_DATA(item), sizeof(descriptor));
  }
  return FileDescriptor(descriptor);
}

}  // namespace

Expected<std::unique_ptr<MemifServer>> MemifServer::start(const std::filesystem::path& socket_path,
                                                          std::span<MemifLink> links) {
  FileDescriptor listener(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_path.string().copy(address.sun_path, sizeof(address.sun_path) - 1);
  if (bind(listener.get_value(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener.get_value(), SOMAXCONN) != 0) {
    return make_system_error("listen on " + socket_path.string());
  }
  std::unique_ptr<MemifServer> server(new MemifServer(std::move(listener), links));
  server->thread_ = std::thread(&MemifServer::accept_clients, server.get());
  return server;
}

MemifServer::~MemifServer() {
  shutdown(listener_.get_value(), SHUT_RDWR);
  thread_.join();
  for (const MutableByteSpan mapping : mappings_) munmap(mapping.data(), mapping.size());
}

void MemifServer::accept_clients() {
  while (true) {
    FileDescriptor connection(accept4(listener_.get_value(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.is_open()) return;
    if (const Expected<void> result = run_handshake(connection.get_value())) {
      connections_.push_back(std::move(connection));
    } else {
      fmt::print(stderr, "error: {}\n", result.error().to_string());
    }
  }
}

Expected<std::uint8_t*> MemifServer::map_region(int descriptor, std::size_t size) {
  void* const data =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, descriptor, 0);
  if (data == MAP_FAILED) return make_system_error("map a memif region");
  return mappings_.emplace_back(static_cast<std::uint8_t*>(data), size).data();
}

Expected<void> MemifServer::run_handshake(int connection) {
  ucred client{};
  socklen_t client_size = sizeof(client);
  if (getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &client, &client_size) != 0) {
    return make_system_error("identify a memif client");
  }
  ControlMessage message{MessageType::hello};
  message.hello = {.min_version = memif_version,
                   .max_version = memif_version,
                   .max_region_index = 1,
                   .max_log2_ring_size = 14};
  RETURN_IF_ERROR(send_control_message(connection, message));

  std::size_t link_index = links_.size();
  MemifMemory memory;
  while (true) {
    ASSIGN_OR_RETURN(const FileDescriptor file, receive_control_message(connection, message));
    if (message.type == MessageType::initialize) {
      link_index = message.initialize.id;
    } else if (message.type == MessageType::add_region) {
      // Region 0 has the rings, and region 1 is the client's heap, which its links share. For a
      // process's further links, DPDK 22.11 sometimes passes the descriptor of another file.
      std::uint8_t* ring_region = nullptr;
      std::uint8_t*& region = memory.regions.empty() ? ring_region : heaps_[client.pid];
      if (region == nullptr) {
        ASSIGN_OR_RETURN(region, map_region(file.get_value(), message.add_region.size));
      }
      memory.regions.push_back(region);
    } else if (message.type == MessageType::add_ring) {
      const ControlMessage::AddRing ring = message.add_ring;
      ((ring.flags & client_to_server_flag) != 0 ? memory.output_ring : memory.input_ring) =
          reinterpret_cast<MemifRing*>(memory.regions.at(ring.region_index) + ring.offset);
      memory.ring_size = std::size_t{1} << ring.log2_size;
    } else {
      break;
    }
    RETURN_IF_ERROR(send_control_message(connection, {MessageType::acknowledgement}));
  }
  if (message.type != MessageType::connect || link_index >= links_.size() ||
      memory.regions.size() != 2) {
    return make_error(ErrorCode::invalid_argument,
                      "expected a zero-copy memif client with an ID below {}, but got ID {}, {} "
                      "regions and message type {}",
                      links_.size(), link_index, memory.regions.size(),
                      static_cast<int>(message.type));
  }
  links_[link_index].attach_memory(std::move(memory));
  return send_control_message(connection, {MessageType::connected});
}

}  // namespace ipsecgw::bench
