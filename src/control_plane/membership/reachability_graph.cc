#include "control_plane/membership/reachability_graph.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

namespace ipsecgw {
namespace {

using Vertex = ReachabilityGraph::Vertex;
constexpr std::size_t scheduler_vertex_index = ReachabilityGraph::scheduler_index;

struct BrokenLink {
  std::size_t reporter = 0;
  std::size_t subject = 0;
};

// By vertex index, the name of the group with which a member would be excluded.
using Groups = std::vector<std::string_view>;

// One member, or the members of one group, that could be excluded next.
struct Exclusion {
  std::vector<std::size_t> members;
  std::size_t link_count = 0;  // The broken links that end at them.
};

using DomainSet = std::set<std::string_view>;
using DomainGraph = std::map<std::string_view, DomainSet>;  // The neighbors of each domain.
using Sides = std::array<DomainSet, 2>;

// Removes one connected component from graph. Returns empty sides unless it is bipartite.
Sides extract_component(DomainGraph& graph) {
  Sides sides;
  bool is_bipartite = true;
  std::vector<std::pair<std::string_view, std::size_t>> pending{{graph.begin()->first, 0}};
  while (!pending.empty()) {
    const auto [domain, side_index] = pending.back();
    pending.pop_back();
    is_bipartite &= !sides[1 - side_index].contains(domain);
    const auto entry = graph.extract(domain);
    if (entry.empty()) continue;
    sides[side_index].insert(domain);
    for (const std::string_view neighbor : entry.mapped())
      pending.emplace_back(neighbor, 1 - side_index);
  }
  return is_bipartite ? sides : Sides();
}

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
      if (link.reporter == scheduler_vertex_index) result_[link.subject] = Reachability::excluded;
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
      if (vertex.is_status_overdue) ++missed_counts[scheduler_vertex_index];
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

  // A set is useless without a front end of each front-end group.
  [[nodiscard]] bool is_dispensable(std::size_t member, const Groups& groups = {}) const {
    const Vertex& vertex = vertices_[member];
    if (vertex.role != Role::frontend) return true;
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      const Vertex& other = vertices_[index];
      if (is_connected(index) && other.frontend_group == vertex.frontend_group &&
          (groups.empty() ? index != member : groups[index] != groups[member])) {
        return true;
      }
    }
    return false;
  }

  // A partition between two sites breaks only links from a domain of one to a domain of the other,
  // so the sites are the two sides of a bipartite component of the domains. Each is named after one
  // of its domains, and a domain of any other component is a site by itself.
  [[nodiscard]] Groups infer_sites(std::span<const BrokenLink> links, const Groups& domains) const {
    DomainGraph neighbors;
    for (const auto [reporter, subject] : links) {
      neighbors[domains[reporter]].insert(domains[subject]);
      neighbors[domains[subject]].insert(domains[reporter]);
    }
    Groups sites = domains;
    while (!neighbors.empty()) {
      const Sides sides = extract_component(neighbors);
      if (!is_partition(sides, links)) continue;
      for (std::size_t index = 0; index < sites.size(); ++index) {
        for (const DomainSet& side : sides) {
          if (side.contains(domains[index])) sites[index] = *side.begin();
        }
      }
    }
    return sites;
  }

  // Dead nodes and their witnesses can be bipartite too, until the front ends report all of them.
  // But a dead node reports nobody.
  [[nodiscard]] bool is_partition(const Sides& sides, std::span<const BrokenLink> links) const {
    if (std::min(sides[0].size(), sides[1].size()) < 2) return false;
    return std::ranges::any_of(links, [&](const BrokenLink& link) {
      const Vertex& reporter = vertices_[link.reporter];
      return (sides[0].contains(reporter.domain) || sides[1].contains(reporter.domain)) &&
             (reporter.role == Role::frontend || !reporter.reporters.empty());
    });
  }

  // Returns each end of a link by itself, and each domain's and site's ends of the links that leave
  // it.
  [[nodiscard]] std::vector<Exclusion> list_exclusions(std::span<const BrokenLink> links) const {
    std::vector<std::size_t> link_counts(vertices_.size());
    for (const auto [reporter, subject] : links) {
      for (const std::size_t end : {reporter, subject}) ++link_counts[end];
    }
    std::vector<Exclusion> exclusions;
    Groups domains;
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      domains.push_back(vertices_[index].domain);
      if (link_counts[index] > 0 && is_dispensable(index)) {
        exclusions.push_back({{index}, link_counts[index]});
      }
    }
    add_group_exclusions(links, domains, exclusions);
    add_group_exclusions(links, infer_sites(links, domains), exclusions);
    return exclusions;
  }

  void add_group_exclusions(std::span<const BrokenLink> links, const Groups& groups,
                            std::vector<Exclusion>& exclusions) const {
    std::vector<bool> has_remote_link(vertices_.size());
    for (const auto [reporter, subject] : links) {
      if (groups[reporter] != groups[subject])
        has_remote_link[reporter] = has_remote_link[subject] = true;
    }
    std::map<std::string_view, Exclusion> exclusions_by_group;
    std::vector<Exclusion*> exclusions_by_member(vertices_.size());
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      if (has_remote_link[index] && is_dispensable(index, groups)) {
        exclusions_by_member[index] = &exclusions_by_group[groups[index]];
        exclusions_by_member[index]->members.push_back(index);
      }
    }
    for (const auto [reporter, subject] : links) {
      Exclusion* const first = exclusions_by_member[reporter];
      Exclusion* const second = exclusions_by_member[subject];
      if (first != nullptr) ++first->link_count;
      if (second != nullptr && second != first) ++second->link_count;
    }
    for (auto& [group, exclusion] : exclusions_by_group) exclusions.push_back(std::move(exclusion));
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
      bool is_down = true;
      bool is_degraded = false;
      std::string_view name;
      for (const std::size_t index : exclusion.members) {
        has_reporter |= is_reporter[index];
        is_reported |= !reporters[index].empty();
        is_down &= graph_.is_down(index, reporters[index]);
        is_degraded |= vertices_[index].is_domain_degraded;
        name = std::max(name, vertices_[index].name);
      }
      return std::tuple(exclusion.link_count, is_down && !has_reporter, is_degraded,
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
