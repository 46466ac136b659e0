#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <chrono>
#include <cstdlib>
#include <fstream>
#include <string>
struct KnobSite {
  double value;
  bool is_set = false;
  int version = -1;
};
inline double ReadKnob(KnobSite& site, const char* name, double value) {
  static const char* const path = std::getenv("KNOBS");
  if (!path) return value;
  static volatile int* version =
      (int*)mmap(0, 4, PROT_READ, MAP_SHARED, open("/dev/shm/lead-kv", O_RDONLY), 0);
  if (*version != site.version) {
    site.version = *version;
    site.is_set = false;
    std::ifstream file(path);
    std::string key;
    double v;
    while (file >> key >> v)
      if (key == name) site.value = v, site.is_set = true;
  }
  return site.is_set ? site.value : value;
}
#define KNOB(name, value)     \
  ReadKnob(                   \
      []() -> KnobSite& {     \
        static KnobSite site; \
        return site;          \
      }(),                    \
      name, value)
