#pragma once

#include <absl/container/btree_set.h>

#include <limits>
#include <utility>
#include <vector>

namespace ipsecgw {

// An ordered multimap without duplicate pairs. Value{} must be the least value in use.
template <typename Key, typename Value>
class SecondaryIndex {
 public:
  void add_entry(const Key& key, const Value& value) { entries_.emplace(key, value); }
  void remove_entry(const Key& key, const Value& value) { entries_.erase({key, value}); }

  // Returns the least max_count values of key, in ascending order.
  [[nodiscard]] std::vector<Value> list_values(
      const Key& key, std::size_t max_count = std::numeric_limits<std::size_t>::max()) const {
    std::vector<Value> values;
    for (auto iterator = entries_.lower_bound({key, Value{}});
         iterator != entries_.end() && iterator->first == key && values.size() < max_count;
         ++iterator) {
      values.push_back(iterator->second);
    }
    return values;
  }

 private:
  absl::btree_set<std::pair<Key, Value>> entries_;
};

}  // namespace ipsecgw
