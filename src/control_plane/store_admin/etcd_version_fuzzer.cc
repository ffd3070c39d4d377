// The output of `etcd --version`.
#include "control_plane/store_admin/etcd_version.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() {
  return make_text_seeds(
      {"etcd Version: 3.4.23\nGit SHA: 1234567\n", "etcd Version: 3.8.0-alpha.0"});
}

void run_input(ByteSpan input) {
  const std::string_view output = as_string_view(input);
  IPSECGW_CHECK(!check_etcd_version(output) || output.starts_with("etcd Version: "),
                "an output without a version is accepted");
}

}  // namespace ipsecgw::fuzz
