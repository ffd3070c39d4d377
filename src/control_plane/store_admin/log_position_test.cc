#include "control_plane/store_admin/log_position.h"

#include <gtest/gtest.h>

#include "proto/store_admin.pb.h"
#include "shared/common/file.h"
#include "shared/common/testing/temporary_directory.h"

namespace ipsecgw {
namespace {

template <typename Message>
std::string encode_frame(std::uint64_t term, std::uint64_t index) {
  Message message;
  message.set_term(term);
  message.set_index(index);
  proto::WalRecord record;
  record.set_type(std::is_same_v<Message, proto::WalEntry> ? 2 : 5);
  record.set_data(message.SerializeAsString());
  const std::string body = record.SerializeAsString();
  const std::size_t padding_size = -body.size() % 8;
  return static_cast<char>(body.size()) + std::string(6, '\0') +
         static_cast<char>(0x80U | padding_size) + body + std::string(padding_size, '\0');
}

constexpr auto encode_entry = encode_frame<proto::WalEntry>;
constexpr auto encode_snapshot = encode_frame<proto::WalSnapshot>;

LogPosition read_segments(const std::vector<std::string>& segments) {
  const TemporaryDirectory directory;
  const std::filesystem::path log_directory = directory.get_path() / "member/wal";
  for (std::size_t index = 0; index < segments.size(); ++index) {
    EXPECT_TRUE(create_private_directory(log_directory));
    EXPECT_TRUE(
        write_file_atomically(log_directory / fmt::format("{}.wal", index), segments[index]));
  }
  return read_log_position(directory.get_path()).value();
}

TEST(LogPositionTest, AbsentLogIsEmpty) { EXPECT_TRUE(read_segments({}).is_empty()); }

TEST(LogPositionTest, EndsAtLastWholeEntry) {
  EXPECT_EQ(read_segments({encode_entry(2, 500), encode_entry(3, 400), std::string(64, '\0')}),
            (LogPosition{3, 400}));
  EXPECT_EQ(read_segments({encode_entry(2, 500) + encode_entry(2, 501).substr(0, 12)}),
            (LogPosition{2, 500}));
}

TEST(LogPositionTest, SnapshotCountsOnlyIfItIsAhead) {
  EXPECT_EQ(read_segments({encode_entry(2, 500) + encode_snapshot(2, 490)}), (LogPosition{2, 500}));
  EXPECT_EQ(read_segments({encode_entry(2, 500) + encode_snapshot(4, 900)}), (LogPosition{4, 900}));
}

}  // namespace
}  // namespace ipsecgw
