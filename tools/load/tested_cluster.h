#pragma once

#include <variant>

#include "management/local_cluster/local_cluster.h"

namespace ipsecgw::load {

// The cluster of a run: a local one, or a deployed one, which is known only through its API.
class TestedCluster {
 public:
  explicit TestedCluster(LocalCluster cluster) : source_(std::move(cluster)) {}
  // The members are the nodes, each with only its name. The list never changes, so that all
  // parts of a run select the same members.
  explicit TestedCluster(std::vector<LocalProcess> members) : source_(std::move(members)) {}

  [[nodiscard]] bool is_local() const { return std::holds_alternative<LocalCluster>(source_); }
  // Requires is_local().
  [[nodiscard]] const LocalCluster& get_local() const { return std::get<LocalCluster>(source_); }

  [[nodiscard]] Expected<std::vector<LocalProcess>> list_processes() const {
    if (is_local()) return get_local().list_processes();
    return std::get<std::vector<LocalProcess>>(source_);
  }
  [[nodiscard]] bool is_running(const LocalProcess& process) const {
    return process.pid || !is_local();
  }

 private:
  std::variant<LocalCluster, std::vector<LocalProcess>> source_;
};

}  // namespace ipsecgw::load
