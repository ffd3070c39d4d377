#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <thread>

#include "bench/bypass/memif_link.h"
#include "shared/common/error.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw::bench {

// Accepts zero-copy clients of the memif control protocol on a thread of its own. It trusts them.
class MemifServer {
 public:
  // A client's ID is the index of its link. links outlives the result, and is unusable without it.
  [[nodiscard]] static Expected<std::unique_ptr<MemifServer>> start(
      const std::filesystem::path& socket_path, std::span<MemifLink> links);
  ~MemifServer();

 private:
  MemifServer(FileDescriptor listener, std::span<MemifLink> links)
      : listener_(std::move(listener)), links_(links) {}

  void accept_clients();
  [[nodiscard]] Expected<void> run_handshake(int connection);
  [[nodiscard]] Expected<std::uint8_t*> map_region(int descriptor, std::size_t size);

  FileDescriptor listener_;
  std::span<MemifLink> links_;
  std::vector<FileDescriptor> connections_;  // A client's link is up while its connection is open.
  std::vector<MutableByteSpan> mappings_;
  std::map<pid_t, std::uint8_t*> heaps_;
  std::thread thread_;
};

}  // namespace ipsecgw::bench
