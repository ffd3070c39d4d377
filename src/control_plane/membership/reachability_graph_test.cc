#include "control_plane/membership/reachability_graph.h"

#include <gmock/gmock.h>

#include <random>

namespace ipsecgw {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;
using Names = std::vector<std::string_view>;

// A name starts with its failure domain. A front end's has an "f" next.
class ReachabilityGraphTest : public testing::Test {
 protected:
  void add_members(const Names& names) {
    for (const std::string_view name : names) {
      const bool is_frontend = name[1] == 'f';
      graph_.vertices.push_back({.role = is_frontend ? Role::frontend : Role::node,
                                 .name = name,
                                 .domain = name.substr(0, 1),
                                 .frontend_group = is_frontend ? "default" : "",
                                 .observer_domain_count = 2});
    }
  }
  void add_three_sites() { add_members({"af", "bf", "cf", "a1", "a2", "b1", "b2", "c1", "c2"}); }

  void add_reports(const Names& reporters, const Names& subjects) {
    for (const std::string_view subject : subjects) {
      for (const std::string_view reporter : reporters) {
        get_vertex(subject).reporters.push_back(&get_vertex(reporter) - graph_.vertices.data());
      }
    }
  }
  void partition_sites() {
    add_reports({"af", "a1"}, {"b1", "b2"});
    add_reports({"bf", "b1"}, {"a1", "a2"});
  }

  void evict_member(std::string_view name) {
    const auto evicted = static_cast<std::size_t>(&get_vertex(name) - graph_.vertices.data());
    std::erase_if(graph_.vertices, [&](const auto& vertex) { return vertex.name == name; });
    for (ReachabilityGraph::Vertex& vertex : graph_.vertices) {
      vertex.is_domain_degraded |= name.starts_with(vertex.domain);
      std::erase(vertex.reporters, evicted);
      for (std::size_t& reporter : vertex.reporters) reporter -= reporter > evicted ? 1 : 0;
    }
  }

  ReachabilityGraph::Vertex& get_vertex(std::string_view name) {
    return *std::ranges::find(graph_.vertices, name, &ReachabilityGraph::Vertex::name);
  }

  [[nodiscard]] Names list_members(Reachability expected = Reachability::excluded) const {
    const std::vector<Reachability> result = find_connected_set(graph_);
    Names names;
    for (std::size_t index = 0; index < result.size(); ++index) {
      if (result[index] == expected) names.push_back(graph_.vertices[index].name);
    }
    return names;
  }

  ReachabilityGraph graph_{{{Role::controller, "scheduler", "a"}}};
};

TEST_F(ReachabilityGraphTest, ExcludesOnlyTheSmallerSideOfAPartition) {
  add_three_sites();
  partition_sites();
  EXPECT_THAT(list_members(), UnorderedElementsAre("bf", "b1", "b2"));

  add_members({"b3"});
  add_reports({"af"}, {"b3"});
  EXPECT_THAT(list_members(), UnorderedElementsAre("af", "a1", "a2"));
}

TEST_F(ReachabilityGraphTest, StaysOnTheSideThatHasLostAMember) {
  add_three_sites();
  add_reports({"af"}, {"b1", "b2"});
  EXPECT_THAT(list_members(), UnorderedElementsAre("af"));

  get_vertex("b1").is_domain_degraded = get_vertex("b2").is_domain_degraded = true;
  EXPECT_THAT(list_members(), UnorderedElementsAre("b1", "b2"));
}

TEST_F(ReachabilityGraphTest, KeepsTheNeighborsOfDeadNodes) {
  add_three_sites();
  add_reports({"af", "bf", "cf", "b2", "c1"}, {"a1"});
  add_reports({"af", "bf", "cf", "a2", "c1"}, {"b1"});
  EXPECT_THAT(list_members(), UnorderedElementsAre("a1", "b1"));
}

TEST_F(ReachabilityGraphTest, KeepsTheLastFrontendUnlessItIsCutOff) {
  add_members({"af", "b1", "c1", "d1", "e1"});
  add_reports({"af"}, {"b1", "c1"});
  EXPECT_THAT(list_members(), UnorderedElementsAre("b1", "c1"));

  add_reports({"af"}, {"d1"});
  EXPECT_THAT(list_members(), IsEmpty());
  EXPECT_THAT(list_members(Reachability::cut_off), UnorderedElementsAre("af"));
}

TEST_F(ReachabilityGraphTest, SchedulerThatMissesMostRunningNodesExcludesNobody) {
  add_three_sites();
  add_reports({"scheduler"}, {"af"});
  EXPECT_THAT(list_members(), UnorderedElementsAre("af"));

  const Names nodes{"a1", "a2", "b1", "b2"};
  for (const std::string_view name : nodes) get_vertex(name).is_status_overdue = true;
  EXPECT_THAT(list_members(), IsEmpty());

  add_reports({"bf", "cf", "c1"}, nodes);
  EXPECT_THAT(list_members(), UnorderedElementsAre("af", "a1", "a2", "b1", "b2"));
}

// The sites have the domains a-d, g-j and x. The link between the first two is cut.
TEST_F(ReachabilityGraphTest, EvictsOneSideOfAPartitionBetweenSitesOfSeveralDomains) {
  const std::array nodes{Names{"a1", "a2", "b1", "b2", "c1", "c2", "d1"},
                         Names{"g1", "g2", "h1", "h2", "i1", "i2", "j1"}};
  const std::array frontends{Names{"af", "bf", "cf"}, Names{"gf", "hf", "if"}};
  int two_sided_count = 0;
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 engine(seed);
    graph_.vertices.resize(1);
    add_members({"xf", "x1", "x2", "x3", "x4", "x5", "x6", "x7"});
    for (const Names& names : nodes) add_members(names);
    for (const std::size_t site : {0, 1}) {
      const Names names(frontends[site].begin(), frontends[site].end() - engine() % 3);
      add_members(names);
      add_reports(names, nodes[1 - site]);
      for (const std::string_view owner : nodes[1 - site]) {
        Names witnesses;
        std::ranges::sample(nodes[site], std::back_inserter(witnesses), engine() % 4, engine);
        add_reports(witnesses, {owner});
      }
    }
    std::set<bool> evicted_sites;
    for (Names names = list_members(); !names.empty(); names = list_members()) {
      const std::string_view name = names[engine() % names.size()];
      evicted_sites.insert(name < "g");
      evict_member(name);
    }
    two_sided_count += evicted_sites.size() == 1 ? 0 : 1;
  }
  EXPECT_EQ(two_sided_count, 0);
}

TEST_F(ReachabilityGraphTest, DoesNotMistakeTwoDeadNodesForAPartition) {
  add_members({"xf", "a1", "a2", "b1", "b2", "c1", "d1"});
  add_reports({"b2", "c1"}, {"a1"});
  add_reports({"a2", "d1"}, {"b1"});
  EXPECT_THAT(list_members(), UnorderedElementsAre("a1", "b1"));
}

}  // namespace
}  // namespace ipsecgw
