#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <variant>
#include <vector>

#include "base/status.h"
#include "text/jinja/marked_text.h"

namespace codedlm::text::jinja {

// Thrown inside this module only; Template converts it to a Status.
class TemplateError : public std::runtime_error {
 public:
  template <typename... Args>
  explicit TemplateError(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

class Value;
using List = std::vector<Value>;
class Mapping;

// A value of the template language, with Python's semantics. Copies are cheap. Only a namespace can
// get new members, and no container or generator may hold one, so values never form a cycle.
class Value {
 public:
  // Also the order of the alternatives in `data_`.
  enum class Type {
    kUndefined,
    kNone,
    kBoolean,
    kInteger,
    kString,
    kList,
    kMapping,
    kNamespace,
    kFloat,
    kGenerator,
    kFunction  // One that is named but not called. It can only be tested.
  };
  // Python's types that behave like a list or a string in most operations.
  enum class Subtype {
    kPlain,
    kTuple,
    kView,      // A range, or the items, keys or values of a mapping. It cannot be printed.
    kSafeText,  // The result of the filter "safe".
  };
  // Gets an element and the `arguments` of MakeGenerator. Returns nullopt to skip the element.
  using ElementConverter = std::function<std::optional<Value>(const Value&, const List&)>;

  Value() = default;
  static Value MakeNone() { return Value(nullptr); }
  static Value MakeBoolean(bool value) { return Value(value); }
  static Value MakeInteger(int64_t value) { return Value(value); }
  // These two have the type kFloat. They can be printed and tested for equality, but not computed
  // with.
  static Value MakeFloat(double value);
  static Value MakeLongInteger(std::string digits) {
    return Value(std::make_shared<const std::string>(std::move(digits)));
  }
  static Value MakeString(MarkedText text);
  static Value MakeMarkup(std::string text);
  static Value MakeList(List elements);
  // Converts the elements of `arguments[0]` on demand. All copies share one read position.
  static Value MakeGenerator(List arguments, ElementConverter convert);
  static Value MakeMapping(Mapping members);
  static Value MakeNamespace();
  static Value MakeFunction() { return Value(Function()); }

  Type GetType() const { return static_cast<Type>(data_.index()); }
  Subtype GetSubtype() const { return subtype_; }
  Value CopyWithSubtype(Subtype subtype) const;
  std::string_view GetTypeName() const;
  bool IsTruthy() const;
  bool operator==(const Value& other) const;
  // Returns the approximate bytes that a full traversal reads.
  size_t GetSize() const { return size_; }

  // Each of these throws if the value has another type.
  int64_t GetInteger() const;
  const MarkedText& GetString() const;
  const std::string& GetText() const { return GetString().GetText(); }
  const List& GetList() const;
  const Mapping& GetMapping() const;  // Of a mapping or a namespace.
  void SetNamespaceMember(const std::string& name, Value value) const;

  // Returns what {{ value }} prints.
  MarkedText ConvertToText() const;
  // Returns what a for loop visits. This exhausts a generator.
  List ListElements() const;
  // Advances a generator. Returns nullopt if it is exhausted.
  std::optional<Value> ReadNextElement() const;
  // Reading a locked generator, or one of its sources, throws. Has no effect on other types.
  void SetGeneratorLock(bool is_locked) const;

 private:
  struct Generator;
  enum class Function {};

  static constexpr int kMaxDepth = 48;
  static constexpr size_t kScalarSize = 16;
  using Data =
      std::variant<std::monostate, std::nullptr_t, bool, int64_t, std::shared_ptr<const MarkedText>,
                   std::shared_ptr<const List>, std::shared_ptr<const Mapping>,
                   std::shared_ptr<Mapping>, std::shared_ptr<const std::string>,
                   std::shared_ptr<Generator>, Function>;

  explicit Value(Data data) : data_(std::move(data)) {}
  void CountElement(const Value& element);
  template <Type kType>
  const auto& GetAlternative() const;

  Data data_;
  Subtype subtype_ = Subtype::kPlain;
  int depth_ = 0;
  size_t size_ = kScalarSize;
};

// Keeps its members in the order of insertion, as Python does.
class Mapping {
 public:
  using Member = std::pair<std::string, Value>;

  Mapping() = default;
  Mapping(std::initializer_list<Member> members);

  // Returns null if there is no member `name`.
  const Value* FindMember(std::string_view name) const;
  // Inserts an undefined value if there is no member `name`.
  Value& operator[](const std::string& name);
  // Ignores the order.
  bool operator==(const Mapping& other) const;

  // NOLINTBEGIN(readability-identifier-naming): the names of a standard range.
  auto begin() const { return members_.begin(); }
  auto end() const { return members_.end(); }
  size_t size() const { return members_.size(); }
  bool empty() const { return members_.empty(); }
  // NOLINTEND(readability-identifier-naming)

 private:
  std::vector<Member> members_;
  std::map<std::string, size_t, std::less<>> index_by_name_;
};

}  // namespace codedlm::text::jinja
