// A barrier that also shows which writes etcd refuses at that position of its log. Every member
// gives the same answer, unlike a status poll, which a lagging member answers from an older state.
#pragma once

#include "control_plane/store/etcd_connection.h"

namespace ipsecgw {

enum class QuotaState : std::uint8_t {
  available,
  // etcd accepts only puts in nested transactions, which it does not charge to its quota.
  exceeded,
  // etcd accepts no put. Versions from 3.5.33, 3.6.14 and 3.7.1 charge nested puts too.
  exceeded_for_nested_puts,
};

// As make_barrier_request(): it changes nothing, and after a success the member has applied every
// earlier write. connection must outlive its pending calls.
void call_quota_barrier(EtcdConnection& connection, std::size_t member_index,
                        const EtcdConnection::Callback<QuotaState>& callback);

}  // namespace ipsecgw
