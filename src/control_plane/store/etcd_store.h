// The Store of a real controller.
#pragma once

#include <memory>

#include "control_plane/store/store.h"
#include "proto/control.pb.h"
#include "shared/common/event_loop.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {

class EtcdConnection;

struct EtcdOptions {
  std::vector<Endpoint> endpoints;
  TlsCredentials tls;
  // Names this client's keys in the store. Reusing it after a restart keeps their number bounded.
  std::string client_name;
  // Called if the endpoints answer with a history other than the one that the watch has delivered,
  // as when every disk was replaced. The Store then never synchronizes again.
  Task on_history_lost = [] {};
  // Returns the highest revision that another process of this cluster generation has seen. A store
  // below it has lost writes, and the Store then ends the generation.
  std::function<Revision()> get_reported_revision = [] { return 0; };
  std::uint32_t min_generation = 0;  // See store_generation.h.
};

// What processes know of the generations, which a store on old disks or lost members cannot know.
class ReplicatedStore : public Store {
 public:
  // Returns the latest generations of the store that the watch has read.
  [[nodiscard]] virtual proto::GenerationReport make_generation_report() const = 0;
  // report is from a peer or from this process before its restart. An earlier store generation is
  // then refused until every member answers, and an earlier cluster generation is ended.
  virtual void record_generation_report(const proto::GenerationReport& report) = 0;
  // Makes mirror, which is another controller's, the first update of the watch. The Store then
  // treats etcd as that controller's does. source is that controller's make_generation_report().
  // It does nothing if the watch has had an update, or if source is of an obsolete generation.
  virtual void adopt_mirror(const StoreUpdate& mirror, const proto::GenerationReport& source) = 0;
  // If false, a member that has not answered may have a later store generation.
  [[nodiscard]] virtual bool has_every_member_answered() const = 0;
  // get_diagnosis() then names no fault of another member. Requests still go to all of them.
  virtual void set_expected_members(const std::vector<Endpoint>& endpoints) = 0;
};

// Connects in the background. The etcd cluster must hold nothing but this gateway's keys.
// loop and random must outlive the result.
[[nodiscard]] std::unique_ptr<ReplicatedStore> create_etcd_store(EventLoop& loop,
                                                                 RandomSource& random,
                                                                 const EtcdOptions& options);

// The same over connection, which has the members of options.
[[nodiscard]] std::unique_ptr<ReplicatedStore> create_etcd_store(
    EventLoop& loop, RandomSource& random, const EtcdOptions& options,
    std::unique_ptr<EtcdConnection> connection);

}  // namespace ipsecgw
