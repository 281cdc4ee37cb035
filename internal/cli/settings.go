package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// applySettings sets each flag that the command line left unset from the environment variable
// HOLLOWBROOK_<FLAG>, or else from the YAML file named by the flag "config".
func applySettings(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "HOLLOWBROOK_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if setError := flags.Set(flag.Name, value); setError != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", variable, setError))
			}
		}
	})
	if path := flags.Lookup("config").Value.String(); path != "" && err == nil {
		return applySettingsFile(flags, path)
	}
	return err
}

func applySettingsFile(flags *pflag.FlagSet, path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(contents, &settings); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for name, setting := range settings {
		if err := applySetting(flags, name, &setting); err != nil {
			return fmt.Errorf("%s:%d: %s: %w", path, setting.Line, name, err)
		}
	}
	return nil
}

func applySetting(flags *pflag.FlagSet, name string, setting *yaml.Node) error {
	flag := flags.Lookup(name)
	if flag == nil {
		return errors.New("unknown setting; the settings are the flags that --help lists")
	}
	values := []string{setting.Value}
	if setting.Kind != yaml.ScalarNode {
		if err := setting.Decode(&values); err != nil {
			return err
		}
	}
	if flag.Changed {
		return nil
	}
	return flags.Set(name, strings.Join(values, ","))
}
