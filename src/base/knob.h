#pragma once
#include <chrono>
#include <cstdlib>
#include <fstream>
#include <string>
struct KnobSite {
  double value;
  std::chrono::steady_clock::time_point time;
};
inline double ReadKnob(KnobSite& site, const char* name, double value) {
  const auto now = std::chrono::steady_clock::now();
  if (now - site.time > std::chrono::milliseconds(200)) {
    site = {value, now};
    if (const char* path = std::getenv("KNOBS")) {
      std::ifstream file(path);
      std::string key;
      double v;
      while (file >> key >> v)
        if (key == name) site.value = v;
    }
  }
  return site.value;
}
#define KNOB(name, value)     \
  ReadKnob(                   \
      []() -> KnobSite& {     \
        static KnobSite site; \
        return site;          \
      }(),                    \
      name, value)
