package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/hollowbrook/hollowbrook/internal/base/inputfile"
)

const (
	maxSettingsFileSize = 64 << 10
	yamlNullTag         = "!!null"
)

// applySettings sets each flag that the command line left unset from the environment variable
// HOLLOWBROOK_<FLAG>, or else from the YAML file named by the flag "config". It returns the variables
// that override a setting of the file.
func applySettings(flags *pflag.FlagSet) (overriding []string, err error) {
	variables := map[string]string{} // By flag name.
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "HOLLOWBROOK_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			variables[flag.Name] = variable
			if setError := flags.Set(flag.Name, value); setError != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", variable, setError))
			}
		}
	})
	path := flags.Lookup("config").Value.String()
	if path == "" || err != nil {
		return nil, err
	}
	settings, err := readSettingsFile(path)
	if err != nil {
		return nil, err
	}
	isSeen := map[string]bool{}
	for index := 0; index < len(settings); index += 2 {
		name := settings[index].Value
		if isSeen[name] {
			err = errors.New("the setting appears twice")
		} else {
			err = applySetting(flags, name, settings[index+1])
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %.64s: %w", path, settings[index].Line, name, err)
		}
		isSeen[name] = true
		if variables[name] != "" {
			overriding = append(overriding, variables[name])
		}
	}
	return overriding, nil
}

// readSettingsFile returns the names and values of the file's only document, alternating.
func readSettingsFile(path string) ([]*yaml.Node, error) {
	contents, err := inputfile.Read(path, maxSettingsFileSize)
	if err != nil {
		return nil, err
	}
	var settings *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(contents)); ; {
		var document yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF) && settings == nil:
			return nil, nil
		case errors.Is(err, io.EOF):
			return settings.Content, nil
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case document.Content[0].Tag == yamlNullTag:
		case settings != nil:
			return nil, fmt.Errorf("%s:%d: a second YAML document; keep all settings in one", path, document.Line)
		case document.Content[0].Kind != yaml.MappingNode:
			return nil, fmt.Errorf("%s:%d: expected settings of the form \"name: value\"", path, document.Line)
		default:
			settings = document.Content[0]
		}
	}
}

// applySetting sets a flag that is still unset, unless setting is null.
func applySetting(flags *pflag.FlagSet, name string, setting *yaml.Node) error {
	flag := flags.Lookup(name)
	if flag == nil || name == "config" {
		return errors.New("unknown setting; the settings are the flags that --help lists")
	}
	setting = resolveAlias(setting)
	if setting.Tag == yamlNullTag {
		return nil
	}
	elements := []*yaml.Node{setting}
	if setting.Kind == yaml.SequenceNode {
		elements = setting.Content
	}
	values := make([]string, len(elements))
	for index, element := range elements {
		if element.Kind != yaml.ScalarNode || element.Tag == yamlNullTag {
			return errors.New("expected a value or a list of values")
		}
		values[index] = element.Value
	}
	if flag.Changed {
		return nil
	}
	return flags.Set(name, strings.Join(values, ","))
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}
