#include "data_plane/dpdk/buffer_order.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

class BufferOrderTest : public testing::Test {
 protected:
  void add_buffers(int first, int last) {
    for (int number = first; number <= last; ++number) {
      void* buffer = &memory_.at(number);
      order_.add_buffers({&buffer, 1});
    }
  }

  std::vector<std::ptrdiff_t> list_next_buffers() {
    std::vector<std::ptrdiff_t> numbers;
    order_.visit_next_buffers(
        2, [&](void* buffer) { numbers.push_back(static_cast<char*>(buffer) - memory_.data()); });
    return numbers;
  }

  std::array<char, 32> memory_{};
  BufferOrder order_{/*ring_size=*/4};
};

TEST_F(BufferOrderTest, PredictsTheOldestBuffers) {
  add_buffers(0, 3);
  EXPECT_THAT(list_next_buffers(), testing::ElementsAre(0, 1));

  order_.remove_buffers(1, memory_.data());

  EXPECT_THAT(list_next_buffers(), testing::ElementsAre(1, 2));
  order_.remove_buffers(3, &memory_[3]);
  EXPECT_THAT(list_next_buffers(), testing::IsEmpty());
}

TEST_F(BufferOrderTest, RecoversFromUnknownSkippedAndSurplusBuffers) {
  add_buffers(0, 19);
  order_.remove_buffers(3, &memory_[30]);
  EXPECT_THAT(list_next_buffers(), testing::ElementsAre(12, 13));

  order_.remove_buffers(1, &memory_[16]);

  EXPECT_THAT(list_next_buffers(), testing::ElementsAre(17, 18));
}

}  // namespace
}  // namespace ipsecgw
