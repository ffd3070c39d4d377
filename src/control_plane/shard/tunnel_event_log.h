// Stores why tunnels and sign-ins fail, where the API of every controller can read it.
#pragma once

#include <deque>
#include <map>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Events are diagnostics, so those beyond a limit and those of a controller that dies are lost.
// Without the store, they wait for it.
// Authenticated and unauthenticated events have separate limits: a sender without the tunnel's key
// can neither delay nor displace the former.
class TunnelEventLog {
 public:
  struct Limits {
    int event_count;          // In one tunnel's record.
    std::size_t write_count;  // Per write_interval, over all tunnels.
  };
  static constexpr Limits authenticated_limits{.event_count = 12, .write_count = 16};
  static constexpr Limits unauthenticated_limits{.event_count = 4, .write_count = 1};
  static constexpr Duration write_interval = 500ms;
  static constexpr std::size_t max_waiting_tunnel_count = 1'024;
  static constexpr std::size_t max_message_size = 2'200;

  // The users of an endpoint share its record, which therefore keeps more events.
  static constexpr int endpoint_event_count_factor = 4;

  // What a record belongs to. The comments and names below say "tunnel" for both.
  enum class Subject : std::uint8_t { tunnel, endpoint };

  explicit TunnelEventLog(ControllerContext& context, Subject subject = Subject::tunnel);

  // message is ASCII, and has nothing that the tunnel's tenant may not see.
  void record_event(const proto::TunnelRecord& tunnel, std::string_view kind,
                    std::string_view message, bool is_authenticated);
  // key is the tunnel's index or the endpoint's VNI.
  void record_event(std::uint32_t key, std::uint64_t uid, std::string_view kind,
                    std::string_view message, bool is_authenticated);
  // Lets the next write of unauthenticated events cover tunnel_count tunnels, so that the delay of
  // an event does not show how many other tenants got it.
  void widen_next_write(std::size_t tunnel_count) {
    unauthenticated_.next_write_count = std::max(unauthenticated_.next_write_count, tunnel_count);
  }
  // Includes the events that wait for their write on this controller.
  [[nodiscard]] bool has_events(TunnelIndex index) const;

 private:
  struct WriteQueue {
    Limits limits;
    std::size_t next_write_count = limits.write_count;
    std::map<TunnelIndex, proto::TunnelEventsRecord> additions;
    std::deque<TunnelIndex> order;  // The keys of additions, oldest first.
    // Their writes had no answer. They stay apart, so that a repetition counts no event twice.
    std::deque<std::pair<TunnelIndex, proto::TunnelEventsRecord>> unconfirmed_additions;

    [[nodiscard]] std::size_t count_writes() const {
      return order.size() + unconfirmed_additions.size();
    }
  };

  void queue_additions(WriteQueue& queue, TunnelIndex index,
                       const proto::TunnelEventsRecord& additions);
  void schedule_writes();
  void write_oldest_additions(WriteQueue& queue);
  // may_be_stored: an earlier write of additions had no answer.
  void write_additions(WriteQueue& queue, TunnelIndex index,
                       const proto::TunnelEventsRecord& additions, bool may_be_stored);
  // Returns the condition that the subject still exists, or nullopt if it is deleted.
  [[nodiscard]] std::optional<StoreCondition> find_subject_condition(std::uint32_t key,
                                                                     std::uint64_t uid) const;

  ControllerContext& context_;
  const Subject subject_;
  const Table<std::uint32_t, proto::TunnelEventsRecord>& records_;
  WriteQueue authenticated_{authenticated_limits};
  WriteQueue unauthenticated_{unauthenticated_limits};
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
