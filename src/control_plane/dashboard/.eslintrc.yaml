root: true
extends: eslint:recommended
env: {browser: true, es6: true}
# Debian's ESLint 6 does not parse the operators ?. and ??.
parserOptions: {ecmaVersion: 2019, sourceType: module}
rules:
  camelcase: [error, {properties: never}]
  eqeqeq: error
  max-len: [error, 100]
  max-lines-per-function: [error, 80]
  no-shadow: error
  no-var: error
  prefer-const: error
  quotes: [error, double]
  semi: error
