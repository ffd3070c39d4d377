// Finds the resources of one type in the mirror.
#pragma once

#include <absl/functional/function_ref.h>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Returns false to end a scan.
using NameVisitor = absl::FunctionRef<bool(const QualifiedName&)>;

struct ResourceSource {
  // Visits names in ascending order, from start.
  std::function<void(const ClusterState&, const QualifiedName& start, NameVisitor)> scan_names;
  // Returns null if the resource does not exist.
  std::function<const google::protobuf::Message*(const ClusterState&, const QualifiedName&)>
      find_record;
  // The resource must exist.
  std::function<StoreCondition(const ClusterState&, const QualifiedName&)> get_condition;
  bool has_names_without_record = false;

  // Returns a source that has only the records for which predicate is true.
  template <typename Record>
  [[nodiscard]] ResourceSource filter_records(bool (*predicate)(const Record&)) const {
    const auto find_match = [predicate, find_any = find_record](const ClusterState& state,
                                                                const QualifiedName& name) {
      const auto* record = static_cast<const Record*>(find_any(state, name));
      return record != nullptr && predicate(*record) ? record : nullptr;
    };
    return {scan_names, find_match, get_condition, /*has_names_without_record=*/true};
  }
};

template <typename Value>
void scan_map_keys(const std::map<QualifiedName, Value>& map, const QualifiedName& start,
                   NameVisitor visit_name) {
  auto entry = map.lower_bound(start);
  while (entry != map.end() && visit_name(entry->first)) ++entry;
}

// For a table whose keys are the names.
template <typename Record>
[[nodiscard]] ResourceSource make_table_source(Table<QualifiedName, Record> ClusterState::*table) {
  return {[table](const ClusterState& state, const QualifiedName& start, NameVisitor visit_name) {
            scan_map_keys((state.*table).get_entries(), start, visit_name);
          },
          [table](const ClusterState& state, const QualifiedName& name) {
            return (state.*table).find_record(name);
          },
          [table](const ClusterState& state, const QualifiedName& name) {
            return (state.*table).get_condition(name);
          }};
}

// For a table with an index from names to keys.
template <typename Key, typename Record>
[[nodiscard]] ResourceSource make_table_source(
    Table<Key, Record> ClusterState::*table,
    const std::map<QualifiedName, Key>& (ClusterState::*get_index)() const) {
  return {[=](const ClusterState& state, const QualifiedName& start, NameVisitor visit_name) {
            scan_map_keys((state.*get_index)(), start, visit_name);
          },
          [=](const ClusterState& state, const QualifiedName& name) {
            const auto& index = (state.*get_index)();
            const auto entry = index.find(name);
            return entry == index.end() ? nullptr : (state.*table).find_record(entry->second);
          },
          [=](const ClusterState& state, const QualifiedName& name) {
            return (state.*table).get_condition((state.*get_index)().at(name));
          }};
}

}  // namespace ipsecgw
