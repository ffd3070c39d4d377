// net_af_packet names its fanout group by the PID XOR the interface's index. Two processes of one
// network namespace can get the same ID, and the second then fails. The linker redirects the
// module's calls of setsockopt() here, where the kernel chooses the ID.
#include <linux/if_packet.h>
#include <sys/socket.h>

#include <cstdint>
#include <map>

extern "C" int call_setsockopt(int descriptor, int level, int name, const void* value,
                               socklen_t size) asm("__real_setsockopt");
extern "C" int intercept_setsockopt(int descriptor, int level, int name, const void* value,
                                    socklen_t size) asm("__wrap_setsockopt");

// Only the thread that starts the devices sets PACKET_FANOUT.
int intercept_setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) {
  constexpr std::uint32_t id_mask = 0xffff;
  if (level != SOL_PACKET || name != PACKET_FANOUT || size != sizeof(std::uint32_t)) {
    return call_setsockopt(descriptor, level, name, value, size);
  }
  static std::map<std::uint32_t, std::uint32_t> ids_by_request;
  const std::uint32_t request = *static_cast<const std::uint32_t*>(value);
  const auto entry = ids_by_request.find(request);
  // The further queues of a device join the group of its first.
  const bool is_first_queue = entry == ids_by_request.end();
  std::uint32_t argument =
      (request & ~id_mask) | (is_first_queue ? PACKET_FANOUT_FLAG_UNIQUEID << 16U : entry->second);
  if (call_setsockopt(descriptor, level, name, &argument, size) != 0 ||
      getsockopt(descriptor, level, name, &argument, &size) != 0) {
    return -1;
  }
  ids_by_request[request] = argument & id_mask;
  return 0;
}
