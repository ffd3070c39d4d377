#pragma once

#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// Keeps one transaction in flight, and makes the tunnel ready when it ends. It does not report the
// outcome: the mirror shows what was stored, even if an `unknown` transaction is applied later.
class RecordWriter {
 public:
  [[nodiscard]] bool is_busy() const { return is_busy_; }

  // Requires !is_busy().
  void commit_transaction(const TunnelContext& context, Transaction transaction);

 private:
  bool is_busy_ = false;
  CallbackScope scope_;
};

}  // namespace ipsecgw
