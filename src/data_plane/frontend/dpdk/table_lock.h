#pragma once

#include <pthread.h>

#include <utility>

namespace ipsecgw {

// Guards a table that one thread changes and others read. Unlike glibc's std::shared_mutex, it
// lets the writer go first, because under a flood there is always a reader.
class TableLock {
 public:
  TableLock() = default;
  TableLock(const TableLock&) = delete;
  ~TableLock() { end_changes(); }

  // For std::shared_lock. The writer reads without it.
  void lock_shared() { pthread_rwlock_rdlock(&lock_); }
  void unlock_shared() { pthread_rwlock_unlock(&lock_); }

  // Call it before each change. Only the first one of a series waits for the readers.
  void begin_change() {
    if (!std::exchange(is_changing_, true)) pthread_rwlock_wrlock(&lock_);
  }
  void end_changes() {
    if (std::exchange(is_changing_, false)) pthread_rwlock_unlock(&lock_);
  }

 private:
  pthread_rwlock_t lock_ = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
  bool is_changing_ = false;
};

}  // namespace ipsecgw
