#include "control_plane/membership/reachability_graph.h"

#include <algorithm>
#include <map>
#include <set>

namespace ipsecgw {
namespace {

using Vertex = ReachabilityGraph::Vertex;
constexpr std::size_t scheduler_index = ReachabilityGraph::scheduler_index;

struct BrokenLink {
  std::size_t reporter = 0;
  std::size_t subject = 0;
};

// One member, or the members of one failure domain, that could be excluded next.
struct Exclusion {
  std::vector<std::size_t> members;
  std::size_t link_count = 0;  // The broken links that end at them.
};

class ConnectedSetSearch {
 public:
  explicit ConnectedSetSearch(const ReachabilityGraph& graph)
      : graph_(graph),
        vertices_(graph.vertices),
        result_(vertices_.size(), Reachability::connected) {}

  std::vector<Reachability> run_search() && {
    mark_cut_off_observers();
    const std::vector<BrokenLink> all_links = list_broken_links();
    for (const BrokenLink& link : all_links) {
      if (link.reporter == scheduler_index) result_[link.subject] = Reachability::excluded;
    }
    for (auto links = list_broken_links(); !links.empty(); links = list_broken_links()) {
      const Exclusion exclusion = select_exclusion(links);
      for (const std::size_t index : exclusion.members) result_[index] = Reachability::excluded;
    }
    restore_members(all_links);
    return std::move(result_);
  }

 private:
  [[nodiscard]] bool is_connected(std::size_t index) const {
    return result_[index] == Reachability::connected;
  }

  // The scheduler counts overdue statuses, because it reports a front end sooner than a node.
  void mark_cut_off_observers() {
    std::size_t node_count = 0;
    std::vector<std::size_t> missed_counts(vertices_.size());
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      const Vertex& vertex = vertices_[index];
      if (vertex.role != Role::node || graph_.is_down(index, vertex.reporters)) continue;
      ++node_count;
      if (vertex.is_status_overdue) ++missed_counts[scheduler_index];
      for (const std::size_t reporter : vertex.reporters) {
        if (vertices_[reporter].role == Role::frontend) ++missed_counts[reporter];
      }
    }
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      if (2 * missed_counts[index] > node_count) result_[index] = Reachability::cut_off;
    }
  }

  // Returns those between connected members.
  [[nodiscard]] std::vector<BrokenLink> list_broken_links() const {
    std::vector<BrokenLink> links;
    for (std::size_t subject = 0; subject < vertices_.size(); ++subject) {
      for (const std::size_t reporter : vertices_[subject].reporters) {
        if (is_connected(reporter) && is_connected(subject)) links.push_back({reporter, subject});
      }
    }
    return links;
  }

  // A set is useless without a front end of each group.
  [[nodiscard]] bool is_dispensable(const Vertex& vertex, bool excludes_domain) const {
    if (vertex.role != Role::frontend) return true;
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      const Vertex& other = vertices_[index];
      if (is_connected(index) && other.frontend_group == vertex.frontend_group &&
          (excludes_domain ? other.domain != vertex.domain : &other != &vertex)) {
        return true;
      }
    }
    return false;
  }

  // Returns each end of a link by itself, and each domain's ends of the links that leave it.
  [[nodiscard]] std::vector<Exclusion> list_exclusions(std::span<const BrokenLink> links) const {
    std::vector<std::size_t> link_counts(vertices_.size());
    std::vector<bool> has_remote_link(vertices_.size());
    for (const auto [reporter, subject] : links) {
      for (const std::size_t end : {reporter, subject}) {
        ++link_counts[end];
        if (vertices_[reporter].domain != vertices_[subject].domain) has_remote_link[end] = true;
      }
    }
    std::vector<Exclusion> exclusions;
    std::map<std::string_view, Exclusion> domains;
    std::vector<Exclusion*> domains_by_member(vertices_.size());
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      const Vertex& vertex = vertices_[index];
      if (link_counts[index] > 0 && is_dispensable(vertex, /*excludes_domain=*/false)) {
        exclusions.push_back({{index}, link_counts[index]});
      }
      if (has_remote_link[index] && is_dispensable(vertex, /*excludes_domain=*/true)) {
        domains_by_member[index] = &domains[vertex.domain];
        domains_by_member[index]->members.push_back(index);
      }
    }
    for (const auto [reporter, subject] : links) {
      Exclusion* const first = domains_by_member[reporter];
      Exclusion* const second = domains_by_member[subject];
      if (first != nullptr) ++first->link_count;
      if (second != nullptr && second != first) ++second->link_count;
    }
    for (auto& [domain, exclusion] : domains) exclusions.push_back(std::move(exclusion));
    return exclusions;
  }

  // Selects the exclusion that removes the most links. Among equals, it prefers members that are
  // down and report nobody, a degraded domain, fewer members, the reported end, and the greater
  // name.
  [[nodiscard]] Exclusion select_exclusion(std::span<const BrokenLink> links) const {
    std::vector<bool> is_reporter(vertices_.size());
    std::vector<std::vector<std::size_t>> reporters(vertices_.size());
    for (const auto [reporter, subject] : links) {
      is_reporter[reporter] = true;
      reporters[subject].push_back(reporter);
    }
    const auto get_rank = [&](const Exclusion& exclusion) {
      bool has_reporter = false;
      bool is_reported = false;
      bool is_down = false;
      std::string_view name;
      for (const std::size_t index : exclusion.members) {
        has_reporter |= is_reporter[index];
        is_reported |= !reporters[index].empty();
        is_down |= graph_.is_down(index, reporters[index]);
        name = std::max(name, vertices_[index].name);
      }
      return std::tuple(exclusion.link_count, is_down && !has_reporter,
                        vertices_[exclusion.members.front()].is_domain_degraded,
                        -std::ssize(exclusion.members), is_reported, name);
    };
    const std::vector<Exclusion> exclusions = list_exclusions(links);
    return *std::ranges::max_element(exclusions, {}, get_rank);
  }

  // A later exclusion may have made an earlier one unnecessary.
  void restore_members(std::span<const BrokenLink> links) {
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      const auto leads_to_set = [&](const BrokenLink& link) {
        return (link.subject == index && is_connected(link.reporter)) ||
               (link.reporter == index && is_connected(link.subject));
      };
      if (result_[index] == Reachability::excluded && std::ranges::none_of(links, leads_to_set)) {
        result_[index] = Reachability::connected;
      }
    }
  }

  const ReachabilityGraph& graph_;
  const std::vector<Vertex>& vertices_;
  std::vector<Reachability> result_;
};

}  // namespace

bool ReachabilityGraph::is_confirmed(std::size_t subject,
                                     std::span<const std::size_t> reporters) const {
  std::set<std::string_view> domains;
  for (const std::size_t reporter : reporters) domains.insert(vertices[reporter].domain);
  return reporters.size() >= 2 &&
         domains.size() >= std::min<std::size_t>(vertices[subject].observer_domain_count, 2);
}

bool ReachabilityGraph::is_down(std::size_t subject, std::span<const std::size_t> reporters) const {
  const auto is_frontend = [this](std::size_t index) {
    return vertices[index].role == Role::frontend;
  };
  return !std::ranges::all_of(reporters, is_frontend) && is_confirmed(subject, reporters);
}

std::vector<Reachability> find_connected_set(const ReachabilityGraph& graph) {
  return ConnectedSetSearch(graph).run_search();
}

}  // namespace ipsecgw
