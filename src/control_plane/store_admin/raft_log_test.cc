#include "control_plane/store_admin/raft_log.h"

#include <gmock/gmock.h>

#include <boost/crc.hpp>

#include "proto/store_admin.pb.h"
#include "shared/common/file.h"
#include "shared/common/testing/temporary_directory.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using Crc32c = boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>;

class RaftLogTest : public testing::Test {
 protected:
  void append_record(int type, const google::protobuf::Message& message) {
    proto::WalRecord record;
    record.set_type(type);
    record.set_data(message.SerializeAsString());
    crc_.process_bytes(record.data().data(), record.data().size());
    record.set_crc(crc_.checksum());
    const std::string body = record.SerializeAsString();
    const std::size_t padding_size = -body.size() % 8;
    segments_.back() += static_cast<char>(body.size()) + std::string(6, '\0') +
                        static_cast<char>(0x80U | padding_size) + body +
                        std::string(padding_size, '\0');
  }

  void append_entry(LogPosition position, const proto::WalMembershipChange* change = nullptr) {
    proto::WalEntry entry;
    entry.set_term(position.term);
    entry.set_index(position.index);
    entry.set_is_membership_change(change != nullptr);
    entry.set_data(change != nullptr ? change->SerializeAsString() : "data");
    append_record(2, entry);
  }

  void append_change(LogPosition position, proto::WalMembershipChange::Type type,
                     std::uint64_t member_id, std::uint64_t request_id = 1) {
    proto::WalMembershipChange change;
    change.set_type(type);
    change.set_member_id(member_id);
    change.set_request_id(request_id);
    append_entry(position, &change);
  }

  void append_commit(std::uint64_t index) {
    proto::WalHardState state;
    state.set_commit_index(index);
    append_record(3, state);
  }

  void append_snapshot(LogPosition position, std::uint64_t voter_id) {
    proto::WalSnapshot record;
    record.set_term(position.term);
    record.set_index(position.index);
    append_record(5, record);
    append_commit(position.index);
    proto::RaftSnapshot snapshot;
    snapshot.mutable_metadata()->mutable_membership()->add_voters(voter_id);
    proto::RaftSnapshotFile file;
    file.set_data(snapshot.SerializeAsString());
    Crc32c crc;
    crc.process_bytes(file.data().data(), file.data().size());
    file.set_crc(crc.checksum());
    write_file(fmt::format("snap/{:016x}-{:016x}.snap", position.term, position.index),
               file.SerializeAsString());
  }

  void write_file(const std::string& name, const std::string& content) {
    const std::filesystem::path path = directory_.get_path() / name;
    EXPECT_TRUE(create_private_directory(path.parent_path()));
    EXPECT_TRUE(write_file_atomically(path, content));
  }

  RaftLog read_log() {
    for (std::size_t index = 0; index < segments_.size(); ++index) {
      write_file(fmt::format("wal/{}.wal", index), segments_[index]);
    }
    return read_raft_log(directory_.get_path());
  }

  TemporaryDirectory directory_;
  std::vector<std::string> segments_{""};
  Crc32c crc_;
};

TEST_F(RaftLogTest, AbsentLogIsEmpty) {
  const RaftLog log = read_raft_log(directory_.get_path());
  EXPECT_TRUE(log.position.is_empty());
  EXPECT_EQ(log.damage, "");
}

TEST_F(RaftLogTest, CommitsEveryWholeEntry) {
  append_entry({2, 1});
  append_commit(1);
  for (std::uint64_t index = 2; index <= 4; ++index) append_entry({2, index});
  segments_.back().resize(segments_.back().size() - 9);
  ASSERT_EQ(read_log().commit_index, 1);

  ASSERT_TRUE(commit_raft_log(directory_.get_path()));

  const RaftLog log = read_raft_log(directory_.get_path());
  EXPECT_EQ(log.commit_index, 3);
  EXPECT_EQ(log.damage, "");
}

TEST_F(RaftLogTest, EndsAtLastWholeEntry) {
  append_entry({2, 1});
  append_entry({2, 2});
  append_entry({2, 3});
  segments_.emplace_back();
  append_entry({3, 2});
  const std::size_t size = segments_.back().size();
  append_entry({3, 3});
  for (const std::string& tail : {segments_.back().substr(size, 12), std::string(64, '\0')}) {
    segments_.back().replace(size, std::string::npos, tail);
    EXPECT_EQ(read_log().position, (LogPosition{3, 2}));
    EXPECT_EQ(read_log().damage, "");
  }
}

TEST_F(RaftLogTest, SnapshotCountsOnlyIfItIsAhead) {
  append_entry({2, 1});
  append_entry({2, 2});
  append_snapshot({2, 1}, /*voter_id=*/7);
  EXPECT_EQ(read_log().position, (LogPosition{2, 2}));
  append_snapshot({4, 900}, /*voter_id=*/8);
  EXPECT_EQ(read_log().position, (LogPosition{4, 900}));
  EXPECT_THAT(read_log().latest_voters, ElementsAre(8));
}

TEST_F(RaftLogTest, ChangedByteIsDamage) {
  append_entry({2, 1});
  append_entry({2, 2});
  segments_[0][segments_[0].find("data")] = 'D';
  EXPECT_THAT(read_log().damage, testing::HasSubstr("is damaged at byte 8"));
}

TEST_F(RaftLogTest, PurgedLogWithoutSnapshotIsDamage) {
  append_entry({2, 500});
  EXPECT_EQ(read_log().damage, "no snapshot precedes log entry 500");
}

TEST_F(RaftLogTest, FollowsMembershipChangesThatWereNotOverwritten) {
  append_change({1, 1}, proto::WalMembershipChange::ADD_VOTER, 1);
  append_change({1, 2}, proto::WalMembershipChange::ADD_VOTER, 2);
  append_commit(2);
  append_change({2, 3}, proto::WalMembershipChange::REMOVE, 2);
  EXPECT_THAT(read_log().committed_voters, ElementsAre(1, 2));
  EXPECT_THAT(read_log().latest_voters, ElementsAre(1));
  EXPECT_FALSE(read_log().is_forced);
  append_entry({3, 3});
  EXPECT_THAT(read_log().latest_voters, ElementsAre(1, 2));
  append_change({3, 4}, proto::WalMembershipChange::REMOVE, 2, /*request_id=*/0);
  EXPECT_TRUE(read_log().is_forced);
}

}  // namespace
}  // namespace ipsecgw
