// The run-to-completion loop of a thread that processes packets.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "shared/common/error.h"
#include "shared/common/event_loop.h"
#include "shared/packet/datagram.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

// An inbound packet waits for four thread iterations, so batching delays it by at most four times
// this.
inline constexpr Duration default_batch_interval = 200us;
inline constexpr int max_core_index = 1023;  // The last in a cpu_set_t.

// Each iteration runs the posted tasks, passes one batch from each readable input to its handler in
// the order of add_input(), and calls the iteration handler. Then the thread sleeps until there is
// a datagram, a task or a deadline.
//
// A sleep and wake-up costs as much CPU time as several packets, so wake-ups are limited to one per
// batch_interval after a short burst. A lone packet and its replies are handled at once, batches
// form under load, and a thread with a backlog does not sleep. The thread never spins.
class PacketThread {
 public:
  // datagrams is not empty, and is valid until the iteration ends. current_time is that of the
  // read.
  using BatchHandler =
      std::function<void(std::span<const ReceivedDatagram> datagrams, TimePoint current_time)>;
  // Runs timers and flushes output. Returns the next deadline, or TimePoint::max() for none.
  using IterationHandler = std::function<TimePoint(TimePoint current_time)>;

  // Periodic input, such as the ledger rounds for a witness, needs one poll in each period.
  enum class InputState : std::uint8_t { empty, periodic, drained, backlogged };
  // Reads and handles one batch from devices that cannot wake the thread. With is_stale, it
  // discards the batch.
  using Poller = std::function<InputState(TimePoint current_time, bool is_stale)>;

  // While a poller finds nothing, the time between its calls doubles from batch_interval to this.
  static constexpr Duration max_poll_interval = 1ms;

  // The thread uses at most cpu_limit of a core, which is in (0, 1].
  [[nodiscard]] static Expected<std::unique_ptr<PacketThread>> create(
      Duration batch_interval = default_batch_interval, double cpu_limit = 1);

  // Calls stop().
  virtual ~PacketThread() = default;

  // Call it before start() or from a task. input must stay valid until stop() returns.
  virtual void add_input(DatagramInput& input, BatchHandler handler) = 0;
  // Removes the inputs that were added after input, which may then be destroyed. Call it from a
  // task.
  virtual void remove_inputs_after(const DatagramInput& input) = 0;

  // Each iteration calls poller after reading the inputs. Call it before start().
  virtual void set_poller(Poller poller) = 0;

  // Starts the thread, whose first iteration runs at once. name has at most 15 characters.
  virtual void start(std::string name, IterationHandler handler) = 0;

  // Call it after start(). core_index is at most max_core_index. Fails if the machine or the cgroup
  // lacks that core, with an error that names field_name.
  [[nodiscard]] virtual Expected<void> pin_to_core(int core_index, std::string_view field_name) = 0;

  // Unless there is a backlog, the next iteration starts at least delay after the start of this
  // one, so that one wake-up reads all the replies to a request. Call it from the iteration
  // handler.
  virtual void defer_next_iteration(Duration delay) = 0;

  // After making no progress for stall_timeout, the thread discards what its inputs have queued.
  // Call it before start(). drops must outlive the thread.
  virtual void discard_input_after_stall(Duration stall_timeout, DropCounters& drops) = 0;

  // Runs task on the thread, after the tasks already posted. Thread-safe.
  virtual void post_task(Task task) = 0;

  // Runs the tasks already posted and joins the thread. Does nothing if it is not running.
  virtual void stop() = 0;
};

}  // namespace ipsecgw
