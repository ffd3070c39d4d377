#include "shared/common/file.h"

#include <gtest/gtest.h>

#include "shared/common/testing/temporary_directory.h"

namespace ipsecgw {
namespace {

using namespace std::string_view_literals;

TEST(FileTest, ReadsSameSecretFromEveryLineEnding) {
  const TemporaryDirectory directory;
  for (const char* content :
       {"pass word", "pass word\n", "\xef\xbb\xbfpass word\r\n", "\npass word \n\n"}) {
    const SecretBytes secret = read_secret_file(directory.write_file("psk", content)).value();
    EXPECT_EQ(as_string_view(secret), "pass word");
  }
}

TEST(FileTest, RefusesSecretThatIsNotOneLineOfText) {
  const TemporaryDirectory directory;
  for (const std::string_view content : {""sv, " \r\n"sv, "a\nb"sv, "a\rb"sv, "\xff\xfek\0"sv}) {
    EXPECT_FALSE(read_secret_file(directory.write_file("psk", content))) << content;
  }
}

TEST(FileTest, RefusesDirectoryAndOversizedFile) {
  const TemporaryDirectory directory;
  const std::string content(max_text_file_size, 'x');
  EXPECT_EQ(read_text_file(directory.write_file("file", content)), content);
  EXPECT_FALSE(read_text_file(directory.write_file("file", content + "x")));
  EXPECT_FALSE(read_text_file(directory.get_path()));
}

TEST(FileTest, AtomicWriteReplacesContentAndModeAndLeavesNoOtherFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.write_file("file", "old content");

  ASSERT_TRUE(write_file_atomically(path, "new", 0640));

  EXPECT_EQ(read_text_file(path).value(), "new");
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0640});
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
}

}  // namespace
}  // namespace ipsecgw
