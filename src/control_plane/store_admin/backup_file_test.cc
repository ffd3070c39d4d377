#include "control_plane/store_admin/backup_file.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "shared/common/file.h"
#include "shared/common/testing/temporary_directory.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {
namespace {

constexpr std::size_t large_record_size = 1'000'000;

// Each chunk is one tenant of large_record_size.
BackupStream make_large_backup(std::size_t tenant_count) {
  BackupStream backup;
  backup.header.set_revision(7);
  backup.header.mutable_cluster()->set_generation(3);
  backup.visit_chunks = [=](const BackupChunkVisitor& visit_chunk) -> Expected<void> {
    for (std::size_t index = 0; index < tenant_count; ++index) {
      proto::Backup chunk;
      chunk.add_records()->set_key(fmt::format("ipsecgw/tenants/{}", index));
      chunk.mutable_records(0)->mutable_value()->assign(large_record_size, 'x');
      RETURN_IF_ERROR(visit_chunk(std::move(chunk)));
    }
    return {};
  };
  return backup;
}

void expect_large_backup(const Expected<BackupFile>& file, std::size_t tenant_count) {
  ASSERT_TRUE(file) << file.error().message;
  EXPECT_EQ(file->summary.tenant_count, tenant_count);
  EXPECT_EQ(file->stream.header.revision(), 7);
  EXPECT_EQ(file->stream.header.cluster().generation(), 3);
  std::size_t index = 0;
  EXPECT_TRUE(file->stream.visit_chunks([&](const proto::Backup& chunk) {
    EXPECT_LT(chunk.ByteSizeLong(), 6 * large_record_size);
    for (const proto::Backup::Record& record : chunk.records()) {
      EXPECT_EQ(record.key(), fmt::format("ipsecgw/tenants/{}", index++));
      EXPECT_EQ(record.value().size(), large_record_size);
    }
    return Expected<void>();
  }));
  EXPECT_EQ(index, tenant_count);
}

class BackupFileTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "backup";
};

TEST_F(BackupFileTest, ReadsAFileAboveOneGibibyteInSmallChunks) {
  constexpr std::size_t tenant_count = 1'100;
  ASSERT_TRUE(write_backup_file(path_, make_large_backup(tenant_count)));

  expect_large_backup(open_backup_file(path_), tenant_count);
}

TEST_F(BackupFileTest, FileIsOneMessageAndItsChecksum) {
  const BackupStream backup = make_large_backup(9);
  proto::Backup message = backup.header;
  ASSERT_TRUE(backup.visit_chunks([&](const proto::Backup& chunk) {
    message.MergeFrom(chunk);
    return Expected<void>();
  }));
  const std::string content = "ipsecgw backup 2\n" + message.SerializeAsString();
  const Bytes checksum =
      crypto::compute_digest(crypto::HashAlgorithm::sha256, {as_byte_span(content)});

  ASSERT_TRUE(write_backup_file(path_, backup));

  EXPECT_TRUE(read_binary_file(path_, 2 * content.size()) == content + copy_to_string(checksum));
}

TEST_F(BackupFileTest, ReadsAPipe) {
  ASSERT_TRUE(write_backup_file(path_, make_large_backup(9)));
  const std::filesystem::path pipe_path = directory_.get_path() / "pipe";
  ASSERT_EQ(mkfifo(pipe_path.c_str(), 0600), 0);
  const std::jthread writer([&] { std::ofstream(pipe_path) << std::ifstream(path_).rdbuf(); });

  expect_large_backup(open_backup_file(pipe_path), 9);
}

TEST_F(BackupFileTest, FailedBackupLeavesThePreviousFile) {
  ASSERT_TRUE(write_backup_file(path_, make_large_backup(1)));
  BackupStream failing_backup;
  failing_backup.visit_chunks = [](const BackupChunkVisitor& /*visit_chunk*/) -> Expected<void> {
    return make_error(ErrorCode::unavailable, "the store has no quorum");
  };

  EXPECT_FALSE(write_backup_file(path_, failing_backup));

  expect_large_backup(open_backup_file(path_), 1);
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory_.get_path())), 1);
}

}  // namespace
}  // namespace ipsecgw
