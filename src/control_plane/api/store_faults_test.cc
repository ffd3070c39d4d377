// The API while the store or the scheduler has a fault.
#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

class StoreFaultTest : public ApiServiceTest {
 protected:
  StoreFaultTest() {
    add_frontend_group(500, 4500);
    post_json(tunnels_path, make_tunnel());
    initial_entry_count_ = count_audit_entries();
  }

  void read_secrets(std::size_t read_count) {
    for (std::size_t index = 0; index < read_count; ++index) {
      ASSERT_EQ(send_request("GET", office_path + "/device-config?device=strongswan").status,
                HttpStatus::ok);
    }
  }

  [[nodiscard]] std::size_t count_audit_entries() const {
    std::size_t entry_count = 0;
    for (const auto& [key, stored] : state.audit_log.get_entries()) {
      entry_count += stored.record.entries_size();
    }
    return entry_count;
  }

  std::size_t initial_entry_count_ = 0;
};

TEST_F(StoreFaultTest, SecretReadsWithoutSchedulerAreAuditedOnceAfterTheElection) {
  control_plane.get_controller(0).service.reset();
  read_secrets(3);
  loop.run_for(1min);
  ASSERT_EQ(count_audit_entries(), initial_entry_count_);

  control_plane.elect_scheduler(0);
  loop.run_for(1min);
  EXPECT_EQ(count_audit_entries(), initial_entry_count_ + 3);
}

TEST_F(StoreFaultTest, SecretReadsWithFullStoreAreAuditedUpToTheBacklogLimit) {
  controller_.store.set_diagnosis({.is_full = true, .cause = "the store is full"});
  read_secrets(AuditOutbox::max_backlog_size + 1);
  loop.run_for(10s);
  ASSERT_EQ(count_audit_entries(), initial_entry_count_);

  controller_.store.set_diagnosis({});
  loop.run_for(1min);
  EXPECT_EQ(count_audit_entries(), initial_entry_count_ + AuditOutbox::max_backlog_size);
}

}  // namespace
}  // namespace ipsecgw
