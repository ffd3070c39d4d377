// A clang-tidy plugin. Without it, every check walks all library headers in every file, which takes
// most of the time, although findings there are discarded. clang-tidy 22 does this by itself.
#include <clang-tidy/ClangTidyCheck.h>
#include <clang-tidy/ClangTidyModule.h>
#include <clang-tidy/ClangTidyModuleRegistry.h>

namespace ipsecgw {
namespace {

using clang::ast_matchers::MatchFinder;

// Appends the classes that declaration declares at namespace scope.
void collect_classes(clang::Decl* declaration, std::vector<clang::CXXRecordDecl*>& classes) {
  if (declaration->getKind() == clang::Decl::CXXRecord) {
    classes.push_back(llvm::cast<clang::CXXRecordDecl>(declaration));
  } else if (llvm::isa<clang::NamespaceDecl, clang::LinkageSpecDecl>(declaration)) {
    for (clang::Decl* member : llvm::cast<clang::DeclContext>(declaration)->decls()) {
      collect_classes(member, classes);
    }
  }
}

class SkipSystemHeaders : public clang::tidy::ClangTidyCheck {
 public:
  using ClangTidyCheck::ClangTidyCheck;

  // The translation unit is matched before any check visits its declarations.
  void registerMatchers(MatchFinder* finder) override {
    finder->addMatcher(clang::ast_matchers::translationUnitDecl(), this);
  }

  void check(const MatchFinder::MatchResult& result) override {
    std::vector<clang::Decl*> declarations;
    std::vector<clang::CXXRecordDecl*> own_classes;
    std::vector<clang::CXXRecordDecl*> library_classes;
    for (clang::Decl* declaration : result.Context->getTranslationUnitDecl()->decls()) {
      const bool is_in_library = result.SourceManager->isInSystemHeader(declaration->getLocation());
      collect_classes(declaration, is_in_library ? library_classes : own_classes);
      if (!is_in_library) declarations.push_back(declaration);
    }
    // bugprone-forward-declaration-namespace compares an undefined class with those of its name.
    llvm::erase_if(own_classes, [](const auto* record) { return record->hasDefinition(); });
    llvm::copy_if(library_classes, std::back_inserter(declarations), [&](const auto* record) {
      return llvm::any_of(own_classes, [&](const auto* own_class) {
        return own_class->getDeclName() == record->getDeclName();
      });
    });
    result.Context->setTraversalScope(declarations);
  }
};

class Module : public clang::tidy::ClangTidyModule {
 public:
  void addCheckFactories(clang::tidy::ClangTidyCheckFactories& factories) override {
    factories.registerCheck<SkipSystemHeaders>("ipsecgw-skip-system-headers");
  }
};

const clang::tidy::ClangTidyModuleRegistry::Add<Module> registration("ipsecgw", "");

}  // namespace
}  // namespace ipsecgw
