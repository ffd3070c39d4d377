#include "control_plane/store/store.h"

#include <set>

#include "shared/common/error.h"

namespace ipsecgw {

std::size_t get_byte_count(const Transaction& transaction) {
  std::size_t byte_count = 0;
  for (const StoreCondition& condition : transaction.conditions) byte_count += condition.key.size();
  for (const StoreWrite& write : transaction.writes) {
    byte_count += write.key.size() + (write.value ? write.value->size() : 0);
  }
  return byte_count;
}

void check_transaction_limits(const Transaction& transaction) {
  IPSECGW_CHECK(transaction.conditions.size() <= Transaction::max_operation_count &&
                    transaction.writes.size() <= Transaction::max_operation_count &&
                    get_byte_count(transaction) <= Transaction::max_byte_count,
                "transaction has {} conditions, {} writes and {} bytes",
                transaction.conditions.size(), transaction.writes.size(),
                get_byte_count(transaction));
  std::set<std::string_view> written_keys;
  for (const StoreWrite& write : transaction.writes) {
    IPSECGW_CHECK(written_keys.insert(write.key).second, "transaction writes '{}' twice",
                  write.key);
  }
}

}  // namespace ipsecgw
