// For LD_PRELOAD: kills the process before its call number KILL_CALL_NUMBER of the function
// KILL_FUNCTION. Unlike strace, it counts the calls of all threads together.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void* CountCall(const char* function_name) {
  static atomic_int call_count;
  if (strcmp(function_name, getenv("KILL_FUNCTION")) == 0 &&
      ++call_count >= atoi(getenv("KILL_CALL_NUMBER"))) {
    kill(getpid(), SIGKILL);
  }
  return dlsym(RTLD_NEXT, function_name);
}

int connect(int descriptor, const void* address, unsigned size) {
  return ((__typeof__(connect)*)CountCall("connect"))(descriptor, address, size);
}

int rename(const char* source, const char* target) {
  return ((__typeof__(rename)*)CountCall("rename"))(source, target);
}
